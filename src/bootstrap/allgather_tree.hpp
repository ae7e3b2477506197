#pragma once

// Rounds of allgather over a tree of processes, each of which has one AllgatherTree.
//
// In a *round*, every rank of the job contributes a Record. Processes pass records up, so the
// root knows who is missing. They go together, when all leaves and children have spoken, with any
// other message, or after Vigil::kPeriod. When the root has all it sends the Table down. A Failure
// spreads both ways and is final. It cannot overtake a table, because tables start at the root and
// each link keeps its order: so a process may hang up as soon as it has its last table.
//
// A launcher's ranks hang below it in the tree as *leaves*. They read their link only while they
// wait for a table, so they are sent nothing at other times.
//
// A tree with a Vigil mends links that the network resets. While ranks are in lc_init, it also
// fails if a neighbour is cut off, or if a rank that has taken part stays stopped while another
// waits.

#include <map>
#include <memory>

#include "bootstrap/change_watcher.hpp"
#include "bootstrap/mender.hpp"
#include "bootstrap/rendezvous.hpp"

namespace lc::bootstrap {

// Never blocks, except to flush its last messages.
class AllgatherTree {
 public:
  // `self` names this process to the others, should one of its neighbours vanish.
  // Its destructor waits for nobody beyond `deadline`.
  AllgatherTree(Tree tree, uint32_t ranks, std::string self, Time deadline = kNever);
  ~AllgatherTree();

  void add_leaf(Link link);
  // Those that have not hung up.
  size_t leaves() const;
  // Whether the latest round to end was the last of a start-up.
  bool finished() const { return finished_; }

  // Call `service` whenever this is readable.
  int fd() const { return watcher_.fd(); }
  void service();

  // For ranks that this process speaks for.
  void contribute(Record record);
  // The table of the round that they contributed to, once.
  std::optional<Table> take_table() { return std::exchange(table_, std::nullopt); }
  // Asks the root to fail the round, naming the ranks that are missing.
  void give_up();

  void fail(const std::string& reason);
  const std::optional<Failure>& failure() const { return failure_; }

  // Only the first has any effect.
  void abort(const Abort& abort);
  const std::optional<Abort>& aborted() const { return abort_; }

  // Tells all launchers. One that leaves the tree without a goodbye is a loss too.
  void share_loss();
  bool knows_of_a_loss() const { return knows_of_a_loss_; }

  // Before leaving: waits for a while until its lasting links have delivered all that was sent.
  void await_delivery();

  void say_goodbye();
  // Whether a parent or a child has hung up without that.
  bool has_lost_a_neighbour() const { return has_lost_a_neighbour_; }
  // Whether one has been out of reach for `limit`. `now` is by the caller's clock.
  bool poll_outage(Duration limit, Time now);

 private:
  enum class Kind { kParent, kChild, kLeaf };

  struct Peer {
    Link link;
    Kind kind;
    bool waiting = false;  // Has contributed to the current round.
    bool said_goodbye = false;
    pid_t pid = 0;  // Of a leaf's latest message.
    std::unique_ptr<Mender> mender;
    Time unheard_since = kNever;
  };

  void send(Peer& to, const std::shared_ptr<const Bytes>& encoded);
  void send(Peer& to, const Message& message);
  void add(Link link, Kind kind);
  void listen_to(int fd);
  void begin_vigil(const Record& record, pid_t leaf);
  void keep_vigil();
  void handle_stop(const Stopped& stop, const Peer* from);
  void end_vigil();
  void look_for_cuts();
  void hurry_menders();
  Time farewell_deadline() const;
  void give_up_on(int fd, const std::string& reason);
  void begin_mending(int fd);
  void end_mending(int fd);
  void handle(Peer& from, Message message);
  void send_up(const Message& message);
  void hold_for_parent(const Message& record);
  void pass_records_up();
  void send_to_neighbours(const Message& message);
  void collect(Record record);
  void end_round(Table table);

  uint32_t ranks_;
  std::string self_;
  bool root_;
  Time deadline_;
  bool in_round_ = false;
  bool in_last_round_ = false;
  bool finished_ = false;
  bool has_lost_a_neighbour_ = false;
  bool knows_of_a_loss_ = false;
  bool is_leaving_ = false;
  std::optional<Vigil> vigil_;
  Fd ticker_;  // While ranks are in lc_init.
  Time round_ended_at_{0};
  Time told_of_stop_at_{0};
  ChangeWatcher watcher_;
  std::map<int, Peer> peers_;         // By descriptor: the link's, or its Mender's.
  std::map<JobRank, Bytes> records_;  // At the root: the current round so far.
  bool waiting_ = false;              // As for a neighbour.
  std::optional<Table> table_;
  Time table_due_{};  // Until then the latest table may still be on its way down.
  std::optional<Failure> failure_;
  std::optional<Abort> abort_;
};

}  // namespace lc::bootstrap
