# Clients and generations with different schemas

A tower accepted exactly one row width, so clients and the generation had to change at the same instant.

| Option | Assessment |
| --- | --- |
| The client fetches the schema and packs rows for it | A request in flight at an activation fails or needs a retry, and every client language must implement the packing. Not built. |
| The client declares its inputs, and the tower maps them | Chosen. One function serves both protocols. Unnamed rows of the exact width skip it. |

Missing values come from the schema's defaults. Surplus values were the harder question. Always discarding them would hide a
misspelled optional input, and would answer two rows that were flattened by mistake as one. Accepting what the tower has
served before depends on each tower's history. So the upgraded client, which is new code anyway, states `ignore_unknown`.

On real daemons, four clients (native and HTTP; 32 features, and 40 with the option) made 4,113 requests across a move from 32
features and two classes to 40 and three, and back. None failed.

The way back was not planned: the trial rejected the new generation, with a log loss of 0.80 against 0.07. The old native client
reported one of its two classes where the new model rightly predicted the third. A tower cannot tell such labels from
correct ones, so the manual says to upgrade clients first when a class is added.
