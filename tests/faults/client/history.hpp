#pragma once

// What one process sent and got back, in files that survive SIGKILL at any instruction.
//
// Rare events are lines of JSON in HOST-PID.events, each written by one system call. Collectives
// go to a mapped ring for each communicator, HOST-PID.NAME.calls. The ring keeps only the latest
// calls, so a history's size does not depend on the length of the run; but each record carries a
// digest of all results up to it, so every result of the run is still checked. history.py reads
// both.

#include <cstdint>
#include <nlohmann/json.hpp>
#include <span>
#include <string>

#include "base/fd.hpp"
#include "latecomer/latecomer.h"

namespace lc::faults {

// The wall clock, because histories from different machines are compared.
int64_t history_clock_ns();
// On one machine the steady clock will do, and it does not jump if a virtual machine is suspended.
void use_steady_clock();

class History {
 public:
  // A process has another for each of its `rejoins`, with that number after the PID.
  History(const std::string& folder, uint32_t rejoins);

  // Safe from any thread. Adds the event's name and the time to `fields`.
  void log(const char* event, nlohmann::json fields = nlohmann::json::object()) const;

  const std::string& path_stem() const { return path_stem_; }

 private:
  std::string path_stem_;
  Fd events_;
};

class CallRing {
 public:
  CallRing(const History& history, const std::string& communicator, size_t capacity);
  CallRing(const CallRing&) = delete;
  CallRing& operator=(const CallRing&) = delete;
  ~CallRing();

  // Returns the call's number, from 1. `vote` is the one input that the checker cannot derive.
  uint32_t start(bool vote = false, bool is_free = false);
  void note_ready(uint32_t number, uint32_t digest_so_far);
  void finish(uint32_t number, lc_status status);
  void add_digest(uint32_t number, uint32_t digest_so_far);

 private:
  // A stage is stored after the fields that it vouches for.
  enum class Stage : uint8_t { kEmpty, kStarted, kReturned, kDigested };
  struct Record {
    int64_t started_ns;
    int64_t returned_ns;
    uint32_t number;
    uint32_t digest_so_far;
    Stage stage;
    uint8_t status;
    bool vote;
    bool is_free;
    uint32_t ready_digest;  // With its lowest bit set, so that zero means never ready.
  };
  static_assert(sizeof(Record) == 32);

  Record& record(uint32_t number) { return records_[(number - 1) % records_.size()]; }
  static void set_stage(Record& record, Stage stage);

  std::span<Record> records_;
  uint32_t latest_number_ = 0;
};

}  // namespace lc::faults
