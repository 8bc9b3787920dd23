# A re-homed tower that was restored from an image served an older generation

Found by a model that tested restores. A tower moved to another hub, served generation 2 there, and was restored from an image
from before the move. It served generation 1 until it had downloaded generation 2.

**Cause.** The former hub lists a moving tower until a later push, so it kept its activation record. It compared that record's
`rehome_count` only with the one that the tower sent, and the restored tower sent the old one.

**Fix.** A machine withholds and deletes a record whose count is below that in its own settings. The deletion also covers a move
that is reverted. The tower then takes its bound from a release that the core has confirmed, or from its new hub.
A tower that reboots without a watermark during its move therefore needs the core, also at its former hub.

## A move by a copied file

The former hub's settings never show such a move. On daemons, the tower activated 1, 2, and after the restore 1 again.

**Fix.** The core passes the move on. Each hub machine reports the `rehome_count` of its towers to both sites, and the response names
those that are listed with a higher count anywhere. Three rules close the races:

| Rule | Without it |
| --- | --- |
| A machine asks again before it gives a tower its record | A former hub that was down answers before it has heard of the move |
| It withholds the record unless the site has reports, under 25 s old, from two machines of every other hub | A restarted site has forgotten the move, and the new hub is absent |
| The new hub records no activation until both sites have acknowledged the move, or its earlier reports have expired | A report from before the move still rules it out |

**Cost.** One small call per machine and site every 10 s, and up to five a second while a tower of that hub has a record and serves nothing.
While another hub is absent, or it or the core runs an earlier release, a tower without a watermark waits for its current target instead of resuming an older generation.
Without the core, it waits until the hub has been cut off, or running, for 2.5 s. While a site is unreachable, a moved tower's
activation can wait for 31 s. Nothing changes on the decision path. Time from a reboot to the first activation, in three seeds of virtual time:

| The tower's target | All hubs report | Another hub is absent, or the core lacks the call |
| --- | --- | --- |
| Is on its disk, also below the head in a trial or pause | 0.1 s | 0.8 to 1.2 s |
| Is still being downloaded | 0.1 s | 38 to 41 s |
| Cannot be installed | Not measured; it resumes its generation | Until a rollback, another release, or the other hub's return or removal |

The last wait has no timeout, because serving after one would be the wrong answer again.
The first form of this fix [held polls for too long](long-round-trip-reboot-stays-not-ready.md); that file has the later times.

**Open.** The former hub is cut off from the core when the restored tower calls, and has not heard of the move before. That holds for
a push that it missed too. Take two histories in which that hub loses the core at the same time. In one, the tower is switched off. In the other, it
moves, activates a newer generation, and is restored. When it starts, it and the hub have the same files and messages in both, so they
act alike. Each way out breaks something else:

| Option | Result |
| --- | --- |
| Never serve from records without the core | Every tower without a persistent watermark stays `not_ready` after a regional power loss, until the uplink returns |
| The moved tower activates nothing until its former hub has acknowledged the move | A tower that was moved because its hub is unreachable never converges, and gets no rollback |
| Records expire, and a moved tower waits for that time | The first option for each longer outage. It also needs a clock that is right across a reboot |

A tower with a `watermark_directory` that is not restored has its own bound.

**Test.** `tests/tower/generations/test_move_by_copied_file.py` and `test_restore_after_move.py`. The open case, which is an expected failure there, needs a copied file
([hub-moves.md](../hub-moves.md)).

## `--force`

A model showed the open case on daemons with `fleet push --force`. That option now skips the record only for a tower with a `watermark_directory`, or one of whose hubs the
operator has declared destroyed. Any other move that no hub can record is refused, so such a tower cannot move while fewer than half of the hubs are connected.

That still trusted the tower's watermark, which an older image does not read, and which a replaced machine has lost. The former hub then vouched for the old generation.
A hub without the core now gives no record to a tower whose entry has a `watermark_directory`. That is the first option above, for exactly the towers that can be forced,
and they need no record while they keep their watermark. The home hub must know that entry, so a push adds one only while two of its machines are connected.

**Cost.** A tower whose watermark is lost, or on an imaged file system, needs the core after a reboot, where its two hubs sufficed. Hubs of 0.5.0 still vouch.

## A second attempt for copied files

A copied file passes no command that could refuse it, so I built the second option. The core refused to register a move that its settings lack,
until two machines of every other hub had either not listed the tower, or had read the move and called again. In virtual time:

| Case | Today | With the wait |
| --- | --- | --- |
| The former hub is cut off, and the tower is restored | It serves 2, and then 1 | It does not go back |
| The former hub is dead, and the operator rolls back | The tower takes the rollback | It still serves the rolled-back model after 30 minutes |
| A pushed move, and a core with older settings | The tower activates within 10 s | Four tests of that fail, because the core takes the move for a copied one |

It was not kept. A dead hub is the usual reason to copy a file, so it gave every such tower a rejected model, against an older model after three faults.
A `watermark_directory` that the former hub knows now makes a copied move safe too.
