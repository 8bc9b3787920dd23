"""The generation from which `publish` and `evaluate` take whatever the model files lack."""

from collections.abc import Awaitable, Callable
from functools import cached_property
from typing import Any

from cellcascade.admin.core_client import CoreClient
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.provenance import SCHEMA_PART, PartSource
from cellcascade.model.format.files import ExportSource
from cellcascade.model.publication import LoadedPair
from cellcascade.model.schema import Schema
from cellcascade.model.spec import Gate, Model


class ReleasedGeneration:
    """Downloads each item on first use. All items belong to the generation that was released at the first call."""

    def __init__(self, call_core: Callable[[Callable[[CoreClient], Awaitable[Any]]], Any]) -> None:
        self._call_core = call_core

    @cached_property
    def manifest(self) -> Manifest | None:
        manifest: Manifest | None = self._call_core(lambda client: client.find_released_manifest())
        return manifest

    def fetch_schema(self) -> Schema | None:
        return self._call_core(lambda client: client.fetch_schema(self.manifest)) if self.manifest else None

    def fetch_model(self, role: str) -> tuple[Model, tuple[Gate, ...]]:
        assert self.manifest is not None
        spec_ref = (self.manifest.hub if role == "hub" else self.manifest.tower).spec
        return self._call_core(lambda client: client.fetch_model(spec_ref)), self.manifest.gates

    def list_part_sources(
        self, loaded: LoadedPair, deployment_id: str, *, allow_stale_export: bool
    ) -> tuple[PartSource, ...]:
        """Return the parts that derive from a generation of this fleet. The core checks that each is still current."""
        if self.manifest is None:
            return ()
        released, sources = describe_export_source(self.manifest, deployment_id), []
        is_partial = any(model.kept_types for model in loaded.models.values())

        def add_source(part: str, source: ExportSource, *, is_kept: bool) -> None:
            sources.append(PartSource(part, source.generation, source.origins.get(part, 0), is_kept))

        for role, model in loaded.models.items():
            for decision_type in model.kept_types:
                add_source(f"{role} {decision_type.label}", released, is_kept=True)
            for decision_type, source in model.export_sources.items():
                if source.has_same_fleet(released) and not allow_stale_export:
                    add_source(f"{role} {decision_type.label}", source, is_kept=False)
                    if not is_partial:
                        add_source(SCHEMA_PART, source, is_kept=False)
        if is_partial:
            add_source(SCHEMA_PART, released, is_kept=True)
        return tuple(sorted(dict.fromkeys(sources), key=lambda source: source.part == SCHEMA_PART))


def describe_export_source(manifest: Manifest, deployment_id: str) -> ExportSource:
    provenance = manifest.provenance
    return ExportSource(
        provenance.fleet_token, manifest.number, provenance.get_origins(manifest.lineage), deployment_id
    )
