"""The Open Inference Protocol (KServe V2) endpoints. A decision type is a model, and the generation its version."""

import re
from http import HTTPStatus
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade import __version__
from cellcascade.errors import InputError
from cellcascade.model.spec import Floats, Head, LabelledRows
from cellcascade.protocol.client import ErrorCode, FallbackReason, Source
from cellcascade.telemetry.http_listener import HttpError, Request, Response
from cellcascade.tower.api.inference_tensors import Tensor, decode_request, encode_response
from cellcascade.tower.decisions.service import DecisionService

MODEL_PATH_PATTERN = re.compile(r"/v2/models/([^/]{1,64})(?:/versions/([^/]{1,64}))?(?:/(ready|infer|outcomes))?")
SOURCE_NAMES = {source.value: source.name.lower() for source in Source}
REASON_NAMES = {reason.value: reason.name.lower() if reason else "" for reason in FallbackReason}


class InferenceApi:
    def __init__(self, service: DecisionService) -> None:
        self._service = service

    async def handle_request(self, request: Request) -> Response | None:
        path = request.path.rstrip("/")
        if match := MODEL_PATH_PATTERN.fullmatch(path):
            return await self._handle_model_request(request, *match.groups())
        if path == "/v2":
            return _describe_server()
        if path == "/v2/health/live":
            return Response(msgspec.json.encode({"live": True}))
        if path == "/v2/health/ready":
            body = msgspec.json.encode({"live": True, "ready": self._service.active is not None})
            return Response(body, status=HTTPStatus.OK if self._service.active else HTTPStatus.BAD_REQUEST)
        return None

    async def _handle_model_request(
        self, request: Request, name: str, version: str | None, action: str | None
    ) -> Response:
        active = self._service.active
        if active is None:
            # The protocol requires a 4xx status from a health endpoint that answers "false".
            status = HTTPStatus.BAD_REQUEST if action == "ready" else HTTPStatus.SERVICE_UNAVAILABLE
            raise HttpError(status, _format_error(ErrorCode.NOT_READY, 0))
        heads = {head.decision_type.label: head for head in active.heads}
        if name not in heads:
            raise HttpError(HTTPStatus.NOT_FOUND, f"unknown model {name!r}; this tower serves {', '.join(heads)}")
        _check_version(version, active.generation)
        if action is None:
            return _describe_model(name, active.generation, active.feature_count, heads[name].class_count)
        if action == "ready":
            return Response(msgspec.json.encode({"name": name, "ready": True}))
        if request.method != "POST":
            raise InputError(f"{action} requires method POST, not {request.method}")
        if action == "outcomes":
            return self._add_outcomes(request, heads[name], active.feature_count)
        return await self._request_decisions(request, name, version, heads[name], active.feature_count)

    async def _request_decisions(
        self, request: Request, name: str, version: str | None, head: Head, feature_count: int
    ) -> Response:
        header, inputs = decode_request(request, ("features",))
        features = _convert_features(inputs["features"], feature_count)
        decisions = await self._service.request_decisions(
            np.full(len(features), head.decision_type, np.uint8), features
        )
        if decisions["error"].any():
            row_index = decisions["error"].nonzero()[0][0]
            code = ErrorCode(decisions["error"][row_index])
            message = _format_error(code, decisions["class_count"][row_index])
            if code in (ErrorCode.NOT_READY, ErrorCode.OVERLOADED):
                raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message)
            raise InputError(f"{message} (row {row_index})")
        generation = int(decisions["generation"][0])
        _check_version(version, generation)  # Another generation may have been activated while the rows were queued.
        outputs: dict[str, Tensor] = {
            "action": decisions["action"],
            "probabilities": decisions["probabilities"][:, : decisions["class_count"][0]],
            "tower_confidence": decisions["tower_confidence"],
            "source": [SOURCE_NAMES[source] for source in decisions["source"].tolist()],
            "fallback_reason": [REASON_NAMES[reason] for reason in decisions["reason"].tolist()],
        }
        return encode_response(header, name, generation, outputs)

    def _add_outcomes(self, request: Request, head: Head, feature_count: int) -> Response:
        _, inputs = decode_request(request, ("features", "labels"))
        features, labels = _convert_features(inputs["features"], feature_count), inputs["labels"].ravel()
        if len(labels) != len(features) or not np.isin(labels, np.arange(head.class_count)).all():
            raise InputError(f"labels must be {len(features)} integers from 0 to {head.class_count - 1}")
        decision_types = np.full(len(labels), head.decision_type, np.uint8)
        self._service.add_outcomes(LabelledRows(decision_types, features, labels.astype(np.uint8)))
        return Response(msgspec.json.encode({"row_count": len(labels)}))


def _convert_features(tensor: NDArray[Any], feature_count: int) -> Floats:
    if tensor.shape[-1] != feature_count or not tensor.size:
        raise InputError(f"features has shape {list(tensor.shape)}; expected [N, {feature_count}] with N >= 1")
    with np.errstate(over="ignore", invalid="ignore"):  # The decision service rejects values that are not finite.
        return tensor.astype(np.float32).reshape(-1, feature_count)


def _check_version(version: str | None, generation: int) -> None:
    if version not in (None, str(generation)):
        raise HttpError(HTTPStatus.NOT_FOUND, f"version {version!r} is not active; this tower runs {generation}")


def _format_error(code: ErrorCode, feature_count: int) -> str:
    return f"{code.name.lower()}: {code.format_message(feature_count)}"


def _describe_server() -> Response:
    metadata = {"name": "cellcascade", "version": __version__, "extensions": ["binary_tensor_data", "outcomes"]}
    return Response(msgspec.json.encode(metadata))


def _describe_model(name: str, generation: int, feature_count: int, class_count: int) -> Response:
    metadata = {
        "name": name,
        "versions": [str(generation)],
        "platform": "cellcascade",
        "inputs": [{"name": "features", "datatype": "FP32", "shape": [-1, feature_count]}],
        "outputs": [
            {"name": "action", "datatype": "UINT8", "shape": [-1]},
            {"name": "probabilities", "datatype": "FP32", "shape": [-1, class_count]},
            {"name": "tower_confidence", "datatype": "FP32", "shape": [-1]},
            {"name": "source", "datatype": "BYTES", "shape": [-1]},
            {"name": "fallback_reason", "datatype": "BYTES", "shape": [-1]},
        ],
    }
    return Response(msgspec.json.encode(metadata))
