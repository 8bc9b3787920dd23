"""What `publish` says about the form in which the core has stored the new models."""

from cellcascade.admin.core_client import CoreClient
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.operator_messages import LIST_GENERATIONS, GenerationQuery
from cellcascade.link.rpc import CallError
from cellcascade.model.format.tensors import compute_spec_ref
from cellcascade.model.spec import ModelPair


async def report_transfer(
    client: CoreClient, number: int, pair: ModelPair, previous: Manifest | None
) -> tuple[dict[str, object], str]:
    """Return the JSON fields and the lines for the import `number`, published as `pair` to replace `previous`."""
    try:
        [info] = (await client.call_leader(LIST_GENERATIONS, GenerationQuery(number, 1))).generations
    except (CallError, ValueError):  # The import is confirmed, so the command must not fail.
        return {"transfer": None}, "The core did not say whether `export` will return rounded weights.\n"
    fields, text = {}, ""
    for role, model, ref in (("tower", pair.tower, info.manifest.tower), ("hub", pair.hub, info.manifest.hub)):
        sizes = {bool(package.base): package.blob.size_bytes for package in ref.packages}
        size_bytes, is_rounded = sizes.get(False, model.spec.size_bytes), ref.spec != compute_spec_ref(model.spec)
        if previous and ref.spec in (previous.tower.spec, previous.hub.spec):
            size_bytes = 0
        fields[role] = {"size_bytes": size_bytes, "difference_bytes": sizes.get(True), "is_rounded": is_rounded}
        text += (
            f"The {role} model travels as {size_bytes / 1e6:,.2f} MB"
            if size_bytes
            else f"Sites already hold the {role} model"
        )
        text += f", or {sizes[True] / 1e6:,.2f} MB to a site that holds the released one" if True in sizes else ""
        if is_rounded:
            text += f". `export` will return its {model.spec.precision} layers rounded to within one step of the "
            text += "published weights. They are served identically; keep the original file for full precision.\n"
        else:
            text += ". `export` will return its weights unchanged.\n"
    return {"transfer": fields}, text
