# An improbable class counted as masked

Found by a model that tested imported models. A cheap third action with the logit -100 was never served, which raised the cost from
0.637 to 0.808. A hub model that a sentinel made confident decided 110 of 399 escalated rows alone, at a hub weight of 1/32.

**Cause.** The gate took any probability below 1e-37 for a mask. That is a logit gap of 85 times the temperature, not the documented
1,000. The import also took a constant factor for a mask if it had converted the file's opset.

**Fix.** The calibrated softmax of the tower and of the hub gives each unmasked class at least about 1e-30, so only a mask is 0.
Training keeps the plain softmax, because such a floor would make its gradients denormal.

**Cost.** One comparison per class on the tower, and two NumPy calls per batch on the hub. A hub of 0.5.0 still sends zeros that have
underflowed. A gap of 1,000 is a mask even if a sentinel causes it.

**Test.** `test_only_the_logit_gap_decides_whether_a_class_is_masked` and `test_constant_factor_is_no_mask_in_a_converted_opset` in
`tests/model/test_served_actions.py`.
