# Where the time goes at full size

## The question for many machines

One machine of 32 cores runs about 150 towers at full load, so it cannot show these:

1. With 9,000 towers, 60 hubs, standby hubs and the hubs' quorum, how long does each phase take against its limit, who is last, and what do the machines do meanwhile?
2. Do the 150 towers of a lost hub fail over to other real machines with 99.9% on time while the leading core site is lost too?
3. What gives way first when the escalations, the model or one hub grow beyond the design?

A rehearsal with four hubs on 19 machines checks the method, and answers the third question.
