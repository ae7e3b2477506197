# A failed upgrade broke the installation

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** After `scripts/install` over an installation, without a network, no installed program started.

**Cause.** `micromamba create` first deletes the environment that the installed libraries need.

**Fix.** An environment is never changed. It is used again if it was made from the same list, and otherwise a new one is made beside it. One cannot be renamed into place, since its files hold its path.

**Test.** `packaging.Upgrade`, with a stand-in for micromamba.

**Cost.** An old environment takes up to 2 GB until the user deletes it. Installing again no longer updates the packages of an unchanged list.
