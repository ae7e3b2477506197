# Scripts over remote writes

Each expected message has a slot, and is one write that ends in a sealed trailer. [`src/slots`](../src/slots/README.md) has the parts without I/O.

## Still to do

- The endpoint, and the library's side.
