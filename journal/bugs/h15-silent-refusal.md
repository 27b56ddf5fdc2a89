# H15: a second copy refused an occupied file in silence

**Found by** a tester, on 1209bf8. The copy stayed out of step, and neither status nor a log said why.

**Cause.** The refusal went only to the sender. The source reports one, and a partner does not.

**Fix.** The copy logs it, and gives it as its own problem until it takes a layout.

**Test.** `test_a_second_copy_that_refuses_a_file_says_why` failed on 637f221. No cost.
