# Limits of links and workers that stay

| Limit | Why it stays |
| --- | --- |
| A hub does not police a tower's rate | The bytes of a request have crossed both links before the hub can drop it, so no policer there keeps the budget. Each request gets at most one response, downloads are paced per session, and workers share their time fairly. Only a compromised tower exceeds its rate, and revocation ends its sessions within a second. |
| Fragments of an undeclared tunnel are not counted | Neither end can see the tunnel's headers or the fragments of its outer packets. Declaring `tunnel_overhead_bytes` counts the first and prevents the second, and now applies without a restart. |
| After a hub stall, sync fills the link of a tower that has not escalated for 10 s | The fragments are paid for, so the budget holds. A row that arrives just then gets a timely fallback, and limits the backlog from then on. Limiting it always would slow every download from a busy hub ([loss-recovery.md](loss-recovery.md)). |
| A model that crashes during inference ends its worker's other generations | It costs fallbacks until the worker is replaced, and no wrong answer. The trial process runs each new structure first. Isolation needs a process for each generation ([worker-isolation.md](worker-isolation.md)). |
| Two votes to refuse a delta can have different reasons | Each reason was true on its machine, and the verdict is the same. Only the label of a counter can differ. |
