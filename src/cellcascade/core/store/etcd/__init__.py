"""The store of a core with two sites and a witness, and the supervision of its etcd members."""
