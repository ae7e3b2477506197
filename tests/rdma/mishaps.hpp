#pragma once

// Things that go wrong beneath libfabric, chosen by the variable MISHAP. Each that strikes only
// once prints "STRUCK".
//
//   bit, length   One of rank 1's long writes to a socket has a bit of its data or length changed.
//   loss          It is dropped whole.
//   reset         Its connection is reset just before it.
//   pause         Rank 1 is stopped between the provider's looks at its completions and its
//                 connections.
//   slow-accept   A thread that has accepted a connection loses its core for some milliseconds.

namespace lc::test {

// Until this is called, only slow-accept happens.
void allow_mishap();

}  // namespace lc::test
