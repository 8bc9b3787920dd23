# Keeping the hub model better than the tower model

## Problem

Escalation is only worth its cost while the hub model is the better one. Towers train on every outcome; the core gets
32 rows per delta. Offline runs of the production training, merge and candidate code showed three ways in which the
cascade became worse than the tower alone. Figures are log loss on new rows; lower is better.

## The first hub model overfits recorded traces

After 8,000 steps, on held-out recording days:

| Regularization | Tower | Hub |
| --- | --- | --- |
| None | 0.297 | 0.303 |
| Weight decay 0.001 | 0.303 | 0.292 |
| Weight decay 0.003 | 0.316 | 0.291 |
| Weight decay 0.01 | 0.327 | 0.301 |
| Input noise 0.2 | 0.301 | 0.302 |
| Input noise 0.4 | 0.309 | 0.305 |

Decay of 0.001 also helps the hub on the simulator (0.447 to 0.440), and hurts the small model on both. It applies to
the hub model only.

## Online training overfits in a small fleet and lags in a large one

The first version made one pass of at most 256 steps over the window of recent rows in each generation. With 4 towers,
each row was reused about 200 times. The temperature was fitted on those same rows, so it did not correct the
overconfidence. Validation did not help: each generation was worse only within noise. With a full window, the opposite
happened: after drift, most of each pass was old rows.

The second version draws a fixed number of rows per new row, with log-uniform age, and holds out a quarter of the rows
for good (by a checksum of their features). These three changes were measured together; decay and the number of draws
were varied alone.

| Version | 4 towers, generation 300 | 30 towers, 10 generations after a late drift |
| --- | --- | --- |
| Tower model | 0.475 | 0.548 to 0.581 |
| Hub: one pass | 0.677 | 0.636 |
| Hub: 8 draws, no decay | 0.442 | 0.522 |
| **Hub: 8 draws, decay 0.001** | **0.441** | **0.515** |
| Hub: 16 draws, decay 0.001 | 0.441 | 0.515 |

The tower's figure after drift rose from 0.548 to 0.581 with this change, because the gates were then fitted on rows
that were four times older. Fitting them on the newest 1,024 held-out rows of each decision type restored 0.548.

## Noisy steps undo a well-annealed model

On traces, a few dozen steps at the full learning rate moved the hub's loss between 0.278 and 0.320, and the cascade was
no better than the tower in 6 of 10 generations. Each step had passed the tower's rule (no worse than two standard
errors). That rule exists because deltas must not be dropped, and nothing obliges the core to keep its own update. The
core now shrinks the hub's step while the held-out loss falls. The hub stayed within 0.286 to 0.293, the cascade won in
10 of 10 generations, and recovery from drift was unchanged (0.518 against 0.515).

## Traffic weights add noise

Each tower sends 32 rows whatever its traffic, so the core's rows did not represent the fleet. The table gives the change of log loss
after 30 generations with 30 towers that have their own cells (three folds, three seeds, a tower model of 32 units). Towers learn either
on the training days again, or on other minutes of the test days, as a deployed fleet would.

| Weight limit, times the median | Training days: tower, hub | Test days: tower, hub | Escalation share there |
| --- | --- | --- | --- |
| No weights | 0.0013, 0.0018 | -0.0139, -0.0039 | 3.1% |
| **8** | 0.0029, 0.0035 | **-0.0156, -0.0055** | **4.8%** |
| 32 | 0.0051, 0.0020 | -0.0150, -0.0057 | 5.6% |

The guess that weights would help everywhere was wrong. They fit the traffic that the towers report, which on the training days is
dominated by a few stationary phones. They are kept because they improve the current traffic and hold its escalation share.

| Change, on the training days | Tower | Hub |
| --- | --- | --- |
| Limit 32, lowest validation loss | 0.0039 | 0.0065 |
| Steps and temperatures must gain one standard error | 0.0051 | 0.0020 |
| Limit 8, temperatures not shrunk towards the previous ones | 0.0028 | 0.0042 |
| That with 1.5 standard errors (not kept) | 0.0017 | 0.0054 |
| That with a fifth of the hub's learning rate | 0.0028 | 0.0026 |
| **And four times the draws** | **0.0028** | **0.0023** |

The last change also lowered the hub's loss 16 generations after drift, with 8 towers, from 0.506 to 0.454. Stronger weight decay on
towers made them 0.001 worse. The default tower model of 64 units loses 0.0037 on the training days, and 0.0036 with 1.5 standard errors.

## The temperatures cause most of that loss

The first explanation was that the steps fit the training days. It was wrong: with the imported temperatures, the final weights lose only
0.0012. Each generation refits the temperatures, and a test of one standard error often passes by chance. The table gives the tower model's
log loss, with the hub's training left out (three folds, three seeds; drift on the simulator with 30 towers).

| Design | Change, training days | Change, test days | 2, 4 and 12 generations after drift |
| --- | --- | --- | --- |
| As above | 0.0037 | -0.0159 | 0.587, 0.551, 0.478 |
| Each delta also moves a fifth of the way back to the imported weights | 0.0039 | -0.0132 | 0.606, 0.578, 0.550 |
| A step above 1/16 must gain two standard errors | 0.0036 | -0.0151 | 0.587, 0.551, 0.478 |
| **A temperature must gain two standard errors** | **0.0011** | **-0.0168** | 0.587, 0.548, 0.479 |
| Only a lower temperature must | 0.0013 | | |
| Both the step and the temperature must | 0.0002 | -0.0165 | 0.587, 0.548, 0.479 |

The last row is best on the training days, but with 8 towers it followed drift more slowly (0.534 against 0.529 after 4 generations, 0.491
against 0.485 after 12). In the full benchmark, the chosen rule also lowered the hub model's change from 0.0027 to 0.0010. It was selected on
the benchmark's own folds.

## A full-size hub model got 16 steps

The limit of 10^8 weights times steps left a model above 6.25 million weights 16 steps a round, on one core. A trained dense model of 40 MB stands in for the
quality of one of 2 GB, with the same steps and validation rows. Figures are the cost of 1,000 decisions, four generations after drift on the simulator.

| Model A, three seeds | Hub | Tower |
| --- | --- | --- |
| 16 steps | 319 to 330 | 263 to 266 |
| 80 steps | 270 to 282 | |
| **250 steps, or 16,000 rows** | **238 to 246** | |

### Time and memory

The roofline of 16,000 rows is 48 TFLOP. A core does 69 GFLOPS here, so that is 100 s on 7 threads and 46 s on 15. These are single runs on 8 CPUs.

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| Matrices are inputs of the session, so ONNX Runtime does not copy and repack them | 16 runtimes of a round | 63 s | 0 s |
| That, and 7 threads | Scoring 256 rows | 7.7 s | 1.1 s |
| The update is encoded once, and a step scales its magnitudes; with the two above | Step search, and its memory | 37 s, 8.8 GB | 11 s, 4.9 GB |
| All three | A round without its training | 124 s | 30 s |
| Threads share the slices of each matrix product | 16,000 rows, from the rate of a few steps | 930 s (computed) | 290 s |
| Two, three and four steps overlap | | 290 s | 170, 160, 160 s |
| Batches of 128 rows (not kept: half the steps) | | 160 s | 127 s |

The plan was a cache of runtimes and of logits. Two cached float32 runtimes would have taken 4 GB, and reading in place made them free, so only int8 runtimes are cached.
Threads in OpenBLAS were not tried: a pool over slices needs no dependency, and leaves the towers' slices as they are. Overlapping helps because 40% of a
step's time was in nodes that run on one thread. With eight steps at once, the costs stayed within 2 of those with three. The check for rows that the model
cannot answer was a further forward pass over all drawn rows. It now runs just ahead of the steps, and not at all for a plain dense graph.

On daemons, with the whole fleet on 16 CPUs and the core at idle priority, 112 s trained 8,640 rows with three overlapping steps and 12,160 with eight. The core then used only
8.2 CPUs of about 13 free ones. The cause is not established: the GIL, or threads that any other process preempts, which delays the whole product.
The next steps would be an analytic gradient of GELU, a cheaper one of LayerNormalization, and bfloat16 products.

An update that the time limit cut short was first scaled up, as if its learning rate had been higher. That overshot, and raised a small model's loss from 2.8 to 4.6.
The rate now follows from the number of steps that is expected to fit.

### A second model did not catch up

Model A was trained with PyTorch. Model B has the same layers, but the lab trained it, with a higher rate for its input layer. With 250 steps it stayed at 300 to 306.
Its hidden layers ran at a thousandth of their stability limit, because the bound on the curvature assumes that the logits follow directly. Its input layer ran at a
twentieth, and that layer alone can start to read the features that matter only after the drift.

| Model B, one seed; the tower has 263 | Hub |
| --- | --- |
| As above | 300 |
| All layers share one stability limit equally | 280 |
| **The first gets a quarter and the others share a half; no limit on the norm; 1,024 rows for the step search instead of 256** | **248** |
| Twice those rates (not kept, for a margin to divergence) | 236 |

In one round of 120 steps, the log loss was 0.577 at first, 0.562 and 0.538 with a quarter and all of a shared limit, and 0.521 with the chosen shares. Higher rates reached the limit on the
norm, which is meant for a tower's delta, and which then shrank the useful part too. With 256 rows the search had cut good updates to 1/16. These rules apply only above 8 million weights.
Afterwards, another seed of model B, on which nothing was chosen, went from 304 to 236, and model A from 240 to 235.

With 400 calibration rows of each type, up to 7.2% of the rows escalated, so a large model now gets 1,024 too. The hub weight still follows a generation late, because its limit
uses the parent's hub model.

## A rollback must discard samples

After a rollback, the core retrained the hub model on the wrong labels that it still held. Discarding them is not enough, because towers
keep reporting wrong labels until the operator has corrected the clients. Each sample therefore states the generation at which its
outcomes began, and those up to the rollback generation are ignored. This needs no statistical threshold, and delays learning by about
two periods. On eight tower processes, hub accuracy was 0.811 before swapped labels, 0.573 at the rollback, and 0.811 to 0.814 afterwards.
