# Schemas

## Problem

A row was one float32 vector of at most 256 values. Shaped inputs and integer inputs were refused, float32 merged 209
real cell IDs into 181, and a model with more features failed every request of the existing clients.

## Rows

| Option | Consequence |
| --- | --- |
| A dictionary of typed arrays | Every queue, sample, codec and runtime handles several arrays per batch |
| Integer bits in float32 columns | Some IDs are NaN or subnormal, and fail the range checks |
| Chosen: 24-bit limbs in float32 columns | Only clients, rows files and the first nodes of an imported graph know the types |

An `int64` takes 12 bytes instead of 8. Limb columns are excluded from the adapter, and are never rounded on a link.

## Location

Manifests and model specs are downloaded for every generation, and 1,024 names would exceed a small model's patch. The
schema is therefore a blob that both specs name. Transfers, garbage collection and backups follow that reference already.
Version 1 specs are encoded without the new fields, so their hashes hold.

A sample's schema hash covers names, types and shapes, but not defaults or costs, which do not change what a row means.

## Defaults

Zero is a wrong value for a feature in dBm, and defaults for every value would hide a client that sends a truncated row.
Only values that the released generation does not require get a default, from a declaration or from the mean of real rows.
Otherwise `publish` refuses. `train --rows` records column names, since a reordered file would otherwise train a model
that is served wrongly without an error.

On nine daemons, a fleet went from 32 to 40 features, and then to three inputs and a fifth class. None of the 16,080
requests of two 32-feature clients failed. The answers to an upgraded client matched PyTorch within 3e-7.
