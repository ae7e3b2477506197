# A broadcast of a quantized tensor left the ranks with different values

**Showed.** An independent tester of the bindings broadcast [2, 4] with a scale of 0.5 into a tensor with a scale of 0.25. The receiver read [1, 2], with no error.

**Cause.** Only the integers moved. The scale and the zero point are not in the tensor's memory.

**Fix.** Every call refuses a quantized tensor, `send` and `recv` too. The guide never listed those types, and Gloo refuses the broadcast.

**Test.** `test_a_mistake_is_named_and_the_group_goes_on` in `tests/torch/on_every_rank.py`.

**Cost.** Ranks with equal scales got the right values, and now get the error. They can pass `.dequantize()`, or use the forms for objects.

**What failed.** Nothing.
