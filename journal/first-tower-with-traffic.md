# The first tower with traffic can fail a trial alone

A model that tested the replay saw a weak import rejected "on 1 of 1 towers" in a fleet of two, just after traffic had started. The second tower's report
had not arrived yet, so it counted as idle. This was not changed. Idle towers have no vote, or a weak import would stay released wherever only one tower has
traffic. A wait for the other reports would help only in the few seconds after the whole fleet leaves idleness, and would delay each such rollback.
