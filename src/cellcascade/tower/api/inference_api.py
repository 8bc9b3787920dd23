"""The Open Inference Protocol (KServe V2) endpoints. A decision type is a model, and the generation its version."""

import asyncio
from collections.abc import Awaitable, Generator, Sequence
from http import HTTPStatus
from typing import Any
from weakref import WeakSet

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.client_schema import FLAT_ROW_NAME, ClientSchema, count_rows
from cellcascade.model.schema import IMPLICIT_INPUT_NAME, Schema
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import DecisionType, Floats
from cellcascade.node.context import NodeContext
from cellcascade.protocol.client import DELIVERY_MARGIN_NS, DecisionFlag, ErrorCode, FallbackReason, Source
from cellcascade.protocol.labelling import ResultT, unpack_record
from cellcascade.telemetry.endpoints import Handler, Route, build_error_response
from cellcascade.telemetry.http_connection import HttpConnection, HttpError, Request, Response, build_json_response
from cellcascade.tower.api.calls import Call
from cellcascade.tower.api.inference_metadata import (
    SERVER_METADATA,
    describe_configuration,
    describe_model,
)
from cellcascade.tower.api.inference_tensors import DTYPES, InferenceRequest, decode_request, encode_response
from cellcascade.tower.api.peer_access import PeerLookupError, is_peer_permitted
from cellcascade.tower.api.service import DecisionService
from cellcascade.tower.decisions.outcomes_by_id import RESTORE_POLL_INTERVAL_S

DECISION_TYPES = {decision_type.label: decision_type for decision_type in DecisionType}
SOURCE_NAMES = {source.value: source.name.lower() for source in Source}
REASON_NAMES = {reason.value: reason.name.lower() if reason else "" for reason in FallbackReason}
_REDUCED_PRECISION, _FALLBACK_MODEL = DecisionFlag.REDUCED_PRECISION.value, DecisionFlag.FALLBACK_MODEL.value
_REFUSAL = build_json_response(
    {"error": "overloaded: the tower gets more HTTP requests than it can decode; send several rows per request"},
    HTTPStatus.SERVICE_UNAVAILABLE,
)


class InferenceApi:
    def __init__(self, context: NodeContext, service: DecisionService) -> None:
        self._context = context
        self._service = service
        self._permitted_connections: WeakSet[HttpConnection] = WeakSet()

    def list_routes(self) -> list[Route]:
        model_path = "/v2/models/(?P<name>[^/]+)(?:/versions/(?P<version>[^/]+))?"
        routes: list[tuple[str, str, Handler]] = [
            ("POST", f"{model_path}/infer", self._request_decisions),
            ("POST", f"{model_path}/outcomes", self._add_outcomes),
            ("GET", f"{model_path}/ready", self._get_model_readiness),
            ("GET", f"{model_path}/config", self._get_model_configuration),
            ("GET", model_path, self._get_model_metadata),
            ("GET", "/v2", self._get_server_metadata),
            ("GET", "/v2/health/live", self._get_liveness),
            ("GET", "/v2/health/ready", self._get_readiness),
        ]
        return [Route(method, f"{path}/?", handler) for method, path, handler in routes]

    def _get_server_metadata(self, request: Request) -> Response:
        return build_json_response(SERVER_METADATA)

    def _get_liveness(self, request: Request) -> Response:
        return build_json_response({"live": True})

    def _get_readiness(self, request: Request) -> Response:
        if reason := self._service.get_unready_reason():
            # The protocol requires a 4xx status from a health endpoint that answers "false".
            return build_json_response({"live": True, "ready": False, "error": reason}, HTTPStatus.BAD_REQUEST)
        return build_json_response({"live": True, "ready": True})

    def _get_model_readiness(self, request: Request) -> Response:
        try:
            _, decision_type = self._find_model(request)
            status = HTTPStatus.BAD_REQUEST if self._service.get_unready_reason(decision_type) else HTTPStatus.OK
        except HttpError as error:
            status = error.status if self._service.active else HTTPStatus.BAD_REQUEST
        return build_json_response({"name": request.parameters["name"], "ready": status == HTTPStatus.OK}, status)

    def _get_model_metadata(self, request: Request) -> Response:
        return build_json_response(describe_model(*self._find_model(request)))

    def _get_model_configuration(self, request: Request) -> Response:
        return build_json_response(describe_configuration(*self._find_model(request)))

    def _request_decisions(self, request: Request) -> Response | Awaitable[None] | None:
        calls, is_limited = self._service.calls, request.head.is_keep_alive and not request.is_pipelined
        if is_limited and not calls.admission.admit_request(request.complete_ns):
            return _REFUSAL
        for _ in (steps := self._start_call(request)):
            return _run_steps(steps)
        return None

    def _start_call(self, request: Request) -> Generator[None, None, None]:
        calls, body = self._service.calls, self._get_body(request, ErrorCode.WRONG_FEATURE_COUNT)
        model, decision_type = self._find_model(request)
        try:
            header, inputs = yield from decode_request(request.head.headers, body)
        except InputError:
            self._service.count_errors(ErrorCode.WRONG_FEATURE_COUNT)
            raise
        if model is not self._service.active:
            model, decision_type = self._find_model(request)
        features = self._assemble_rows(header, inputs, model)

        def encode_decisions(local_records: list[bytes], records: list[bytes]) -> bytes:
            tensors = self._list_outputs(local_records, records, model.class_names[decision_type])
            name = request.parameters["name"]
            return request.encode_message(*encode_response(header, name, model.generation, tensors))

        def send_decisions(call: Call) -> None:
            try:
                calls.build_response(call, encode_decisions, request.connection.send_message)
            except Exception as error:
                request.send_response(build_error_response(self._context, error))

        # An HTTP client has no provisional answer to fall back to, so the age includes a second delivery margin.
        issued_ns = request.arrival_ns - DELIVERY_MARGIN_NS
        # The time of a slow upload, or behind the client's own requests, says nothing of the tower's load.
        queued_ns = None if request.is_pipelined else request.complete_ns - DELIVERY_MARGIN_NS
        calls.start_call([decision_type] * len(features), features, issued_ns, send_decisions, queued_ns)

    def _assemble_rows(self, header: InferenceRequest, inputs: dict[str, NDArray[Any]], model: ServedModel) -> Floats:
        row_count, schema = 1, model.schema
        try:
            rows = inputs.get(IMPLICIT_INPUT_NAME) if len(inputs) == 1 else None
            if rows is not None and rows.shape[1:] == model.flat_shape and rows.dtype == DTYPES["FP32"]:
                return rows
            _name_inputs(header, inputs, schema)
            row_count = count_rows(inputs)
            return ClientSchema(ignore_unknown=header.ignore_unknown).assemble_rows(schema, inputs)
        except InputError:
            self._service.count_errors(ErrorCode.WRONG_FEATURE_COUNT, row_count)
            raise

    async def _add_outcomes(self, request: Request) -> Response:
        body = self._get_body(request, ErrorCode.INVALID_OUTCOME)
        await self._check_outcome_access(request)
        self._find_model(request)
        try:
            header, inputs = await _run_steps(decode_request(request.head.headers, body))
            model, decision_type = self._find_model(request)
            _name_inputs(header, inputs, model.schema)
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
                resolver, id_list = self._service.outcome_resolver, request_ids.tolist()
                while resolver.must_wait(id_list):  # No generation is activated meanwhile.
                    await asyncio.sleep(RESTORE_POLL_INTERVAL_S)
                row_count = resolver.add_labels(model.schema, client_schema, id_list, labels, decision_type)
                return build_json_response({"row_count": row_count})
            decision_types = np.full(len(labels), decision_type, np.uint8)
            rows = client_schema.assemble_outcomes(model.schema, decision_types, inputs, labels)
            self._service.add_outcomes(rows)
        except InputError:
            self._service.count_errors(ErrorCode.INVALID_OUTCOME)
            raise
        return build_json_response({"row_count": len(rows)})

    async def _check_outcome_access(self, request: Request) -> None:
        """Outcomes train the fleet's model, so a local user needs the permission to connect to the client socket."""
        if (connection := request.connection) in self._permitted_connections:
            return
        try:
            peer, local = connection.socket.getpeername(), connection.socket.getsockname()
        except OSError as error:
            raise InputError("the client has closed the connection") from error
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

    def _get_body(self, request: Request, code: ErrorCode) -> bytes:
        """Count an oversized or damaged body as one client error of `code`."""
        try:
            return request.get_body()
        except (InputError, HttpError):
            self._service.count_errors(code)
            raise

    def _list_outputs(
        self, local_records: list[bytes], records: list[bytes], class_names: tuple[str, ...]
    ) -> list[Sequence[Any]]:
        """Return the flat values of each output, in the order of `list_outputs`."""
        rows, stop = [], 9 + len(class_names)
        probabilities: list[float] = []
        local_probabilities: list[float] = []
        for local_record, record in zip(local_records, records, strict=True):
            request_id, _, confidence, error, source, reason, action, _, flags = (row := unpack_record(record))[:9]
            if error:
                self._raise_row_error([unpack_record(item)[3] for item in records])
            local_row = row if local_record is record else unpack_record(local_record)
            probabilities += row[9:stop]
            local_probabilities += local_row[9:stop]
            names = SOURCE_NAMES[source], REASON_NAMES[reason], class_names[action]
            is_reduced, is_shed = flags & _REDUCED_PRECISION > 0, flags & _FALLBACK_MODEL > 0
            rows.append((action, (), confidence, *names, is_reduced, local_row[6], (), request_id, is_shed))
        outputs: list[Sequence[Any]] = list(zip(*rows, strict=True))
        outputs[1], outputs[8] = probabilities, local_probabilities
        return outputs

    def _raise_row_error(self, errors: list[int]) -> None:
        """Raise the error of the first row that has one. The other rows fail with it, so they count as errors too."""
        for row_index, code in enumerate(errors):
            if code:
                self._service.count_errors(ErrorCode(code), errors.count(0))
                if code in (ErrorCode.NOT_READY, ErrorCode.OVERLOADED):
                    raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, _format_error(ErrorCode(code)))
                raise InputError(f"{_format_error(ErrorCode(code))} (row {row_index})")

    def _find_model(self, request: Request) -> tuple[ServedModel, DecisionType]:
        """Count a POST request that fails here as one client error."""
        name, model = request.parameters["name"], self._service.active
        if model is None:
            self._service.count_errors(ErrorCode.NOT_READY, request.head.method == "POST")
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, _format_error(ErrorCode.NOT_READY))
        if DECISION_TYPES.get(name) not in model.class_counts:
            names = ", ".join(head.decision_type.label for head in model.heads)
            message = f"unknown model {name!r}; this tower serves {names}"
        elif (version := request.parameters["version"]) and version != str(model.generation):
            message = f"version {version!r} is not active; this tower runs {model.generation}"
        else:
            return model, DECISION_TYPES[name]
        self._service.count_errors(ErrorCode.UNKNOWN_DECISION_TYPE, request.head.method == "POST")
        raise HttpError(HTTPStatus.NOT_FOUND, message)


async def _run_steps(steps: Generator[None, None, ResultT]) -> ResultT:
    """Run each of `steps` in another iteration of the event loop."""
    while True:
        try:
            next(steps)
        except StopIteration as stop:
            result: ResultT = stop.value
            return result
        await asyncio.sleep(0)


def _name_inputs(header: InferenceRequest, inputs: dict[str, NDArray[Any]], schema: Schema) -> None:
    """Update `inputs`. A single row of `features` may omit its row axis, and may hold the values of other inputs."""
    if IMPLICIT_INPUT_NAME in inputs and schema.inputs[0].shape:
        inputs[IMPLICIT_INPUT_NAME] = np.atleast_2d(inputs[IMPLICIT_INPUT_NAME])
    if inputs.keys() - {"labels"} == {IMPLICIT_INPUT_NAME} and _spans_inputs(schema, inputs[IMPLICIT_INPUT_NAME]):
        if header.ignore_unknown:
            raise InputError(
                f"with ignore_unknown, the surplus values of {IMPLICIT_INPUT_NAME!r} may be unknown ones or those of "
                f"the other inputs; send each of {list(schema.column_slices)[:16]} by name"
            )
        inputs[FLAT_ROW_NAME] = inputs.pop(IMPLICIT_INPUT_NAME)


def _spans_inputs(schema: Schema, features: NDArray[Any]) -> bool:
    """Return whether `features` is longer than the first of several float32 inputs, which has that name."""
    items = [item for item in schema.inputs if item.dtype == "float32"]
    is_first = len(items) > 1 and items[0].name == IMPLICIT_INPUT_NAME
    return is_first and features.ndim == 2 and features.shape[1] > items[0].value_count


def _format_error(code: ErrorCode) -> str:
    return f"{code.name.lower()}: {code.format_message(0)}"
