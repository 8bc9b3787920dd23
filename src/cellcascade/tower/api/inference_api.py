"""The Open Inference Protocol (KServe V2) endpoints. A decision type is a model, and the generation its version."""

import asyncio
from collections.abc import Callable, Sequence
from http import HTTPStatus
from typing import Any
from weakref import WeakSet

import numpy as np
from aiohttp import web
from aiohttp.typedefs import Handler
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.client_schema import FLAT_ROW_NAME, ClientSchema, count_rows
from cellcascade.model.schema import IMPLICIT_INPUT_NAME, Schema
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import DecisionType
from cellcascade.node.context import NodeContext
from cellcascade.protocol.client import DELIVERY_MARGIN_NS, DecisionFlag, ErrorCode, FallbackReason, Source
from cellcascade.protocol.labelling import unpack_record
from cellcascade.telemetry.endpoints import HttpError, build_json_response, get_reader, read_body
from cellcascade.tower.api.immediate_response import ImmediateResponse
from cellcascade.tower.api.inference_metadata import (
    SERVER_METADATA,
    describe_configuration,
    describe_model,
)
from cellcascade.tower.api.inference_tensors import InferenceRequest, decode_request, encode_response
from cellcascade.tower.api.peer_access import PeerLookupError, is_peer_permitted
from cellcascade.tower.api.service import DecisionService

DECISION_TYPES = {decision_type.label: decision_type for decision_type in DecisionType}
SOURCE_NAMES = {source.value: source.name.lower() for source in Source}
REASON_NAMES = {reason.value: reason.name.lower() if reason else "" for reason in FallbackReason}


class InferenceApi:
    def __init__(self, context: NodeContext, service: DecisionService) -> None:
        self._context = context
        self._service = service
        self._permitted_connections: WeakSet[asyncio.BaseProtocol] = WeakSet()

    def list_routes(self) -> list[web.RouteDef]:
        routes: list[tuple[Callable[..., web.RouteDef], str, Handler]] = [
            (web.get, "/v2", self._get_server_metadata),
            (web.get, "/v2/health/live", self._get_liveness),
            (web.get, "/v2/health/ready", self._get_readiness),
        ]
        for path in ("/v2/models/{name}", "/v2/models/{name}/versions/{version}"):
            routes += [
                (web.post, f"{path}/infer", self._request_decisions),
                (web.post, f"{path}/outcomes", self._add_outcomes),
                (web.get, f"{path}/ready", self._get_model_readiness),
                (web.get, f"{path}/config", self._get_model_configuration),
                (web.get, path, self._get_model_metadata),
            ]
        return [define_route(path + end, handler) for end in ("", "/") for define_route, path, handler in routes]

    async def _get_server_metadata(self, request: web.Request) -> web.Response:
        return build_json_response(SERVER_METADATA)

    async def _get_liveness(self, request: web.Request) -> web.Response:
        return build_json_response({"live": True})

    async def _get_readiness(self, request: web.Request) -> web.Response:
        if reason := self._service.get_unready_reason():
            # The protocol requires a 4xx status from a health endpoint that answers "false".
            return build_json_response({"live": True, "ready": False, "error": reason}, HTTPStatus.BAD_REQUEST)
        return build_json_response({"live": True, "ready": True})

    async def _get_model_readiness(self, request: web.Request) -> web.Response:
        try:
            _, decision_type = self._find_model(request)
            status = HTTPStatus.BAD_REQUEST if self._service.get_unready_reason(decision_type) else HTTPStatus.OK
        except HttpError as error:
            status = error.status if self._service.active else HTTPStatus.BAD_REQUEST
        return build_json_response({"name": request.match_info["name"], "ready": status == HTTPStatus.OK}, status)

    async def _get_model_metadata(self, request: web.Request) -> web.Response:
        return build_json_response(describe_model(*self._find_model(request)))

    async def _get_model_configuration(self, request: web.Request) -> web.Response:
        return build_json_response(describe_configuration(*self._find_model(request)))

    async def _request_decisions(self, request: web.Request) -> web.StreamResponse:
        measure_age_ns = _create_age_timer(request)
        body = await self._read_body(request, ErrorCode.WRONG_FEATURE_COUNT)
        model, decision_type = self._find_model(request)
        row_count = 1
        try:
            header, inputs = _decode_inputs(request, body, model)
            row_count = count_rows(inputs)
            features = ClientSchema(ignore_unknown=header.ignore_unknown).assemble_rows(model.schema, inputs)
        except InputError:
            self._service.count_errors(ErrorCode.WRONG_FEATURE_COUNT, row_count)
            raise

        def encode_decisions(local_records: list[bytes], records: list[bytes]) -> bytes:
            self._check_records(rows := [unpack_record(record) for record in records])
            local_rows = rows if local_records == records else [unpack_record(record) for record in local_records]
            outputs = _list_outputs(local_rows, rows, output.class_names)
            return response.encode_message(*encode_response(header, output.name, model.generation, outputs))

        response = ImmediateResponse(request)
        output = model.schema.get_output(request.match_info["name"])
        decision_types = [int(decision_type)] * row_count
        await self._service.build_response(
            decision_types, features, measure_age_ns, encode_decisions, response.send_message
        )
        return response

    async def _add_outcomes(self, request: web.Request) -> web.Response:
        body = await self._read_body(request, ErrorCode.INVALID_OUTCOME)
        await self._check_outcome_access(request)
        model, decision_type = self._find_model(request)
        try:
            header, inputs = _decode_inputs(request, body, model)
            if "labels" not in inputs:
                raise InputError("input 'labels' is missing")
            labels, class_names = inputs.pop("labels").ravel(), np.empty(0)
            if labels.dtype == object:
                class_names, labels = np.unique(labels, return_inverse=True)
            if not np.isin(labels, np.arange(256)).all():
                raise InputError("labels must be class names, or integers from 0 to 255")
            client_schema = ClientSchema(class_names=tuple(class_names), ignore_unknown=header.ignore_unknown)
            labels = labels.astype(np.uint8)
            if inputs.keys() == {"request_id"}:
                if (request_ids := inputs["request_id"].ravel()).dtype.kind == "f":
                    raise InputError("input 'request_id' has a floating-point datatype; expected UINT64 or INT64")
                arguments = model.schema, client_schema, request_ids.tolist(), labels, decision_type
                return build_json_response({"row_count": self._service.outcome_resolver.add_labels(*arguments)})
            decision_types = np.full(len(labels), decision_type, np.uint8)
            rows = client_schema.assemble_outcomes(model.schema, decision_types, inputs, labels)
            self._service.add_outcomes(rows)
        except InputError:
            self._service.count_errors(ErrorCode.INVALID_OUTCOME)
            raise
        return build_json_response({"row_count": len(rows)})

    async def _check_outcome_access(self, request: web.Request) -> None:
        """Outcomes train the fleet's model, so a local user needs the permission to connect to the client socket."""
        if (transport := request.transport) is None or transport.is_closing():
            raise ConnectionError("the client has closed the connection")
        if (connection := transport.get_protocol()) in self._permitted_connections:
            return
        peer, local = transport.get_extra_info("peername"), transport.get_extra_info("sockname")
        try:
            is_permitted = await asyncio.to_thread(is_peer_permitted, peer, local, self._service.socket_path)
        except PeerLookupError as error:
            self._context.set_condition("socket_diagnostics_unavailable", str(error))
            self._service.count_errors(ErrorCode.INVALID_OUTCOME)
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, f"{error}; use the client socket instead") from error
        self._context.set_condition("socket_diagnostics_unavailable", None)
        if not is_permitted:
            self._service.count_errors(ErrorCode.INVALID_OUTCOME)
            raise HttpError(
                HTTPStatus.FORBIDDEN, f"a local user needs write access to {self._service.socket_path} to post outcomes"
            )
        self._permitted_connections.add(connection)

    async def _read_body(self, request: web.Request, code: ErrorCode) -> bytes:
        """Count an oversized or damaged body as one client error of `code`."""
        try:
            return await read_body(request)
        except (InputError, web.HTTPRequestEntityTooLarge, web.RequestPayloadError):
            self._service.count_errors(code)
            raise

    def _check_records(self, rows: list[tuple[Any, ...]]) -> None:
        """Raise the error of the first row that has one. The other rows fail with it, so they count as errors too."""
        errors = [row[3] for row in rows]
        for row_index, code in enumerate(errors):
            if code:
                self._service.count_errors(ErrorCode(code), errors.count(0))
                if code in (ErrorCode.NOT_READY, ErrorCode.OVERLOADED):
                    raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, _format_error(ErrorCode(code)))
                raise InputError(f"{_format_error(ErrorCode(code))} (row {row_index})")

    def _find_model(self, request: web.Request) -> tuple[ServedModel, DecisionType]:
        """Count a POST request that fails here as one client error."""
        name, model = request.match_info["name"], self._service.active
        if model is None:
            self._service.count_errors(ErrorCode.NOT_READY, request.method == "POST")
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, _format_error(ErrorCode.NOT_READY))
        if DECISION_TYPES.get(name) not in model.class_counts:
            names = ", ".join(head.decision_type.label for head in model.heads)
            message = f"unknown model {name!r}; this tower serves {names}"
        elif (version := request.match_info.get("version")) not in (None, str(model.generation)):
            message = f"version {version!r} is not active; this tower runs {model.generation}"
        else:
            return model, DECISION_TYPES[name]
        self._service.count_errors(ErrorCode.UNKNOWN_DECISION_TYPE, request.method == "POST")
        raise HttpError(HTTPStatus.NOT_FOUND, message)


def _decode_inputs(
    request: web.Request, body: bytes, model: ServedModel
) -> tuple[InferenceRequest, dict[str, NDArray[Any]]]:
    """A single row of `features` may omit its row axis."""
    header, inputs = decode_request(request.headers, body)
    if IMPLICIT_INPUT_NAME in inputs and model.schema.inputs[0].shape:
        inputs[IMPLICIT_INPUT_NAME] = np.atleast_2d(inputs[IMPLICIT_INPUT_NAME])
    if inputs.keys() - {"labels"} == {IMPLICIT_INPUT_NAME} and _spans_inputs(model.schema, inputs[IMPLICIT_INPUT_NAME]):
        if header.ignore_unknown:
            raise InputError(
                f"with ignore_unknown, the surplus values of {IMPLICIT_INPUT_NAME!r} may be unknown ones or those of "
                f"the other inputs; send each of {list(model.schema.column_slices)[:16]} by name"
            )
        inputs[FLAT_ROW_NAME] = inputs.pop(IMPLICIT_INPUT_NAME)
    return header, inputs


def _spans_inputs(schema: Schema, features: NDArray[Any]) -> bool:
    """Return whether `features` is longer than the first of several float32 inputs, which has that name."""
    items = [item for item in schema.inputs if item.dtype == "float32"]
    is_first = len(items) > 1 and items[0].name == IMPLICIT_INPUT_NAME
    return is_first and features.ndim == 2 and features.shape[1] > items[0].value_count


def _create_age_timer(request: web.Request) -> Callable[[], int]:
    """An HTTP client has no provisional answer to fall back to, so the age includes a second delivery margin."""
    if (reader := get_reader(request)) is None:
        return lambda: DELIVERY_MARGIN_NS
    measure_age_ns = reader.create_age_timer()
    return lambda: measure_age_ns() + DELIVERY_MARGIN_NS


def _list_outputs(
    local_rows: list[tuple[Any, ...]], rows: list[tuple[Any, ...]], class_names: tuple[str, ...]
) -> dict[str, Sequence[Any]]:
    """Return the flat values of each output."""
    request_ids, _, confidences, _, sources, reasons, actions, _, flags, *_ = zip(*rows, strict=False)
    return {
        "action": actions,
        "probabilities": [value for row in rows for value in row[9 : 9 + len(class_names)]],
        "tower_confidence": confidences,
        "source": [SOURCE_NAMES[source] for source in sources],
        "fallback_reason": [REASON_NAMES[reason] for reason in reasons],
        "action_name": [class_names[action] for action in actions],
        "is_reduced_precision": [value == DecisionFlag.REDUCED_PRECISION for value in flags],
        "local_action": [row[6] for row in local_rows],
        "local_probabilities": [value for row in local_rows for value in row[9 : 9 + len(class_names)]],
        "request_id": request_ids,
        "is_fallback_model": [value == DecisionFlag.FALLBACK_MODEL for value in flags],
    }


def _format_error(code: ErrorCode) -> str:
    return f"{code.name.lower()}: {code.format_message(0)}"
