# A lost ledger blocked the import of its generation's export

Found by a model that tested the fix of [republished exports](hub-model-import-loses-deltas.md). A pinned generation's ledger was damaged on the only site.
`publish` of its export never returned.

**Cause.** The import inherits the ledger of a retained generation with the same tower model, and retried a lost ledger for ever.

**Fix.** The importer tries the next such generation if no core node holds a ledger, and finally uses an empty one.

**Cost.** The import's ledger then omits the deltas of the export. An unreadable file or an unreachable site still delays the import, because the ledger may return.

**Test.** `test_export_of_a_generation_with_a_lost_ledger_can_be_published` in `tests/core/recovery/test_hub_model_imports.py`.
