# Three more places mishandled a failed allocation

**Showed.** [The shortage sweep](../../tests/shortage/README.md) ended in `std::terminate` when a rank under PMI exited with no memory left. By
reading, the same could happen while looking for an RDMA card or for the launcher's connection. And a failed `strdup` made libfabric choose any provider.

**Cause.** The destructor of the PMI session caught only our own errors. GCC 12's `directory_iterator` allocates in a `noexcept` function. A
provider without a name matches all.

**Fix.** The destructor catches every exception, `names_in` lists folders, and the copy is checked. An error that has no memory for its text says
"cannot allocate memory", and no longer "std::bad_alloc".

**Test.** The story `pmi` of `shortage.every_site`, `FailedAllocationAlone.WhileLookingForACardDoesNotEndTheProcess` and
`.OfAProvidersNameDoesNotChooseAnother`.

**Cost.** None.
