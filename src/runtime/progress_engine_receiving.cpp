// What the progress engine does with the frames and reports that its transport delivers.

#include "base/check.hpp"
#include "base/clock.hpp"
#include "runtime/progress_engine.hpp"

namespace lc::runtime {

// The process may have been stopped while it slept in the poll, or just before. A card's payloads
// that one poll finds are handled within microseconds, so they share one reading of the clock.
Time ProgressEngine::time_of_arrival(bool has_payload) {
  if (std::exchange(has_timed_arrival_, true) && has_payload && !over_tcp_) return now_;
  now_ = monotonic_now();
  deps_.watchdog.await_reading(now_);
  return now_;
}

void ProgressEngine::prefetch(JobRank from) const {
  pacer_.prefetch(from);
  for (const CommDriver& driver : drivers_.awake() | std::views::take(2)) driver.prefetch(from);
}

net::Body ProgressEngine::place_body(JobRank from, ByteView head, uint64_t body_bytes) {
  if (std::optional<net::Body> place = players_.place_body(head, body_bytes))
    return std::move(*place);
  if (!decode(head, incoming_, incoming_parts_) || !incoming_.stamp.has_message()) return {};
  CommDriver* driver = find(incoming_.comm);
  if (driver == nullptr) {
    // A communicator opens with a barrier, so an unknown one has failed.
    pacer_.handle_arrival(monotonic_now(), from, incoming_.stamp, body_bytes);
    return {};
  }
  return body_of(driver->place(incoming_.message, body_bytes));
}

void ProgressEngine::on_frame(JobRank from, ByteView head, net::Body body) {
  if (!decode(head, incoming_, incoming_parts_)) {
    if (on_row(from, head, body)) return;
    const Group* group = LinkSurvey::is_request(head) ? group_in_use_with(from) : nullptr;
    if (group != nullptr) survey_.conduct(*group, *transport_, monotonic_now());
    return;
  }
  const Time now = time_of_arrival(body.owner != nullptr);
  protocol::Message& message = incoming_.message;
  message.payload = payload_of(std::move(body));
  tally_.add(engine::receiving_of(message), message);
  pacer_.handle_arrival(now, from, incoming_.stamp, message.payload ? message.payload->bytes : 0);
  if (!incoming_.stamp.has_message()) return;
  if (lease_.has_only_brief_calls() && deps_.core_budget.own_core) age_report(now);
  const CommId id = incoming_.comm;
  if (CommDriver* driver = find(id)) {
    driver->handle_message(now, from, std::move(message));
  } else if (message.seq == protocol::kFirstSeq && !message.payload) {
    unexpected_.push_back({id, from, std::move(message)});
  }
  incoming_.message.payload = nullptr;
}

// Returns whether the frame is a script's. The node's first rank measures the link for all.
bool ProgressEngine::on_row(JobRank from, ByteView head, const net::Body& body) {
  const std::optional<FrameCarrier::Frame> frame = FrameCarrier::decode(head);
  if (!frame) return false;
  const uint64_t bytes = body.bytes.size();
  const Time now = time_of_arrival(bytes > 0);
  if (const Group* group = bytes > 0 ? find_group(frame->head.comm) : nullptr) {
    shm::SharedLink& link = group->memory->header().link;
    if (group->local_index() > 0) {
      link.bytes_read += bytes;
    } else {
      pacer_.handle_read_by_others(link.bytes_read.exchange(0));
      const bool all = link_needs_all_ranks(*group);
      if (link.all_ranks_send != all) link.all_ranks_send = all;
      std::atomic<engine::LinkPolicy>& told = group->memory->header().link_policy;
      if (const engine::LinkPolicy policy = engine::link_policy(pacer_.link());
          told.load() != policy)
        told = policy;
    }
  }
  pacer_.handle_arrival(now, from, frame->stamp, bytes);
  return players_.on_frame(head, body);
}

// A window, a rate and a slow link's order of urgency each need one pacer for the whole node.
bool ProgressEngine::link_needs_all_ranks(const Group& group) const {
  using Mode = protocol::Pacing::Mode;
  if (!group.memory->ledger().mechanisms().allows(protocol::Mechanism::kIoThreads)) return false;
  if (pacer_.pacing().mode != Mode::kAuto) return pacer_.pacing().mode == Mode::kOff;
  return deps_.core_budget.own_core && pacer_.link().knows_rate() && !pacer_.limits_rate() &&
         !engine::link_policy(pacer_.link()).one_core_is_enough;
}

bool ProgressEngine::on_landed(JobRank from, ByteView head, const net::Landed& landed) {
  if (!shares_slots_) return false;
  const Time now = time_of_arrival(/*has_payload=*/true);
  if (landed.offset > 0) return keeper_of(landed.landing).keep_next_stretch(now, landed), true;
  if (!decode(head, incoming_, incoming_parts_) || !incoming_.stamp.has_message()) return false;
  CommDriver* driver = find(incoming_.comm);
  if (driver != nullptr) driver->landings().prefetch(landed.landing);
  if (driver == nullptr || !driver->landings().find_taker(now, is_driven_)) return false;

  protocol::Message& message = incoming_.message;
  message.payload = driver->place(message, landed.body_bytes);
  tally_.add(engine::receiving_of(message), message);
  pacer_.handle_arrival(now, from, incoming_.stamp, landed.body_bytes);
  const bool is_kept = driver->keep(now, from, landed, std::move(message));
  incoming_.message.payload = nullptr;
  return is_kept;
}

void ProgressEngine::on_sent_again(net::Landing landing, ByteView body) {
  keeper_of(landing).handle_sent_again(time_of_arrival(/*has_payload=*/true), landing, body);
}

Landings& ProgressEngine::keeper_of(net::Landing landing) {
  const auto awake = drivers_.awake();
  const auto keeper = std::ranges::find_if(
      awake, [landing](CommDriver& driver) { return driver.landings().keeps(landing); });
  LC_CHECK(keeper != awake.end());
  return (*keeper).landings();
}

// That is harmless once the operation has failed, or this node has acknowledged it: the sender may
// then have committed, and used its memory again. Otherwise the operation could never end.
void ProgressEngine::on_row_withdrawn(JobRank from, const script::Head& head) {
  const Group* group = find_group(head.comm);
  if (group == nullptr) return;
  const protocol::Ledger::Promises promises = group->memory->ledger().promises();
  const auto sender = std::ranges::find(group->members, from);
  if (promises.frozen || head.seq <= promises.acked || sender == group->members.end()) return;
  deps_.watchdog.raise(head.comm, {LC_CAUSE_LOST,
                                   {static_cast<Rank>(sender - group->members.begin())},
                                   "its node changed a buffer that was still being sent"});
}

void ProgressEngine::on_withdrawn(JobRank from, ByteView head) {
  if (const auto frame = FrameCarrier::decode(head)) return on_row_withdrawn(from, frame->head);
  if (!decode(head, incoming_, incoming_parts_) || !incoming_.stamp.has_message()) return;
  pacer_.handle_arrival(monotonic_now(), from, incoming_.stamp, /*payload_bytes=*/1);
  if (CommDriver* driver = find(incoming_.comm))
    driver->handle_withdrawn(from, incoming_.message.seq);
}

void ProgressEngine::on_damaged(JobRank from) {
  for (CommDriver& driver : drivers_.all()) {
    if (!driver.group().info.scripted.long_sums) driver.handle_damage(from);
  }
  for (const auto& [id, group] : groups_) {
    const auto sender = std::ranges::find(group->members, from);
    if (group->info.scripted.long_sums && sender != group->members.end())
      group->memory->header().damaged_by =
          group->layout().node_of(sender - group->members.begin()) + 1;
  }
}

void ProgressEngine::on_stalled(JobRank peer) {
  const Duration age = stall_ages_.note_report(monotonic_now(), peer) - deps_.settings.path_setup;
  if (age >= Duration(0)) deps_.watchdog.report_stalled(peer);
  if (!survey_.is_called_for(age) || !transport_->may_be_cut(peer)) return;
  if (const Group* group = group_in_use_with(peer))
    survey_.handle_stall(*group, peer, age, *transport_, monotonic_now());
}

// The watchdog may be watching a shrunk communicator already, which has lost nothing by this.
void ProgressEngine::on_cut_off(JobRank peer, const std::string& reason, Culprit node) {
  if (group_in_use_with(peer) != nullptr) deps_.watchdog.report_lost(peer, reason, node);
}

std::span<const JobRank> ProgressEngine::members_with(JobRank peer) const {
  const Group* group = group_in_use_with(peer);
  return group != nullptr ? group->members : std::span<const JobRank>();
}

const Group* ProgressEngine::group_in_use_with(JobRank peer) const {
  const Group* largest = nullptr;
  for (const auto& [id, served] : groups_) {
    const Group& group = *served;
    if (largest != nullptr && largest->members.size() >= group.members.size()) continue;
    if (!group.memory->ledger().frozen() && std::ranges::count(group.members, peer) > 0)
      largest = &group;
  }
  return largest;
}

}  // namespace lc::runtime
