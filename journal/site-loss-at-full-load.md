# A lost hub site at full load, and a hub with 600 towers

## The questions for many machines

1. Do 150 towers at full load on mixed backhaul fail over to other hubs' real machines with 99.9% on time while the leading core site is lost too, and do the
   other towers keep 99.95%? On 32 cores, `hub_and_core_site_loss` answers this for 16 towers at a third of the rate on equal links. `mixed_backhaul` alone, with
   150 towers and one hub, needs all 32 cores, so its standbys and their own towers do not fit. The one run with 9,000 towers had 99.54% on noisy hosts.
2. Does one hub take 600 towers with deltas of 10 million parameters from end to end? The towers need 126 GB of memory and 96 GB of disk.

Both take 12 machines of 8 cores: one for the core, three for hub machines and eight for towers. The first needs eight to keep them half idle, and the second for its
memory and disk. The scenarios are `hub_site_loss_full_load` and `crowded_hub_learning`.
