# The import broke back ends that are written in Python

**Found by** an independent tester (a model) of the fixes in the clients and the launcher.

**Showed.** With `latecomer.torch` imported, making a group of a Python subclass of `ProcessGroup` raised "ProcessGroup name not set".

**Cause.** The flight recorder's wrapper asked every new group for its name, which such a group does not have.

**Fix.** It takes the name from the call's arguments.

**Test.** `test_one_may_be_a_subclass_of_process_group`.

**Cost.** None is known.
