# A new category's default failed every old client

Found by a model that tested imported models. A new one-hot input of the bands 3, 7, 20 and 78 got the default 26.5.

**Cause.** The default was the mean, and the compatibility check never ran the models.

**Fix.** `publish` runs both models on the calibration rows with the defaults. If they fail, it takes the nearest values that
occur, and otherwise refuses the pair.

**Cost.** Up to four more passes of each model when the inputs change.

**Test.** `test_default_of_a_new_category_is_one_that_the_model_knows`.
