#pragma once

#include "base/clock.hpp"
#include "bootstrap/lineup.hpp"
#include "bootstrap/listener.hpp"
#include "bootstrap/rejoin_rendezvous.hpp"

namespace lc::bootstrap {

// Names a job or a launcher. Never zero.
uint64_t random_id();

// Member 0's side of one visit to a RejoinRendezvous. A lone member opens no socket.
class RejoinHost {
 public:
  // `port` and `vacancies` outlast the visit.
  RejoinHost(KeptPort& port, Vacancies& vacancies, const net::JobKey& key, const Settings& settings,
             Presence own);
  ~RejoinHost();

  // Returns once the host itself is admitted, or with nothing if `ranks` leave first.
  std::optional<JoinResult> run(WaitingRanks& ranks);
  // The host's own, once `run` has returned a result.
  const Admission& admission() const { return admission_; }
  const Grants& grants() const { return own_.grants; }

 private:
  struct Visitor {
    Presence presence;
    Time heard_at;
    bool answered = false;
  };

  // A newcomer's, to the place of a machine that has not come.
  struct Claim {
    uint32_t member;
    Fate fate;       // Of that machine's launcher.
    bool is_blamed;  // Verdicts have named all its ranks.
  };

  void listen_until(Time deadline);
  void note(Listener::ClientId client, Presence presence);
  void note(Listener::ClientId client, const Tether& tether);
  Link dismiss(Listener::ClientId client, std::initializer_list<Message> last_words);
  std::vector<const Presence*> candidates() const;
  Selection select();
  // If a sick machine should make way, returns its member. Otherwise zero.
  uint32_t find_sick(const Selection& selection);
  void grant_place_of_sick(const Presence& sick);
  // To the newcomers. Returns whether they may have their numbers now.
  bool grant_places(Selection& selection);
  // Returns the members whose own machines have not come.
  std::vector<uint32_t> note_vacancies(const Selection& selection);
  Fate fate_of_old_launcher(const Presence& newcomer, Duration listened);
  bool is_blamed(const Selection& selection, const Presence& newcomer) const;
  bool claims_have_lasted() const;
  bool stands_for_a_loss(const Presence* launcher) const;
  bool holds_a_place(const Selection& selection) const;
  bool is_too_soon(const Selection& selection) const;
  Attendance attendance_at(const Selection& selection) const;
  std::optional<JoinResult> number_newcomers(const Selection& selection);
  JoinResult admit_all(const Selection& selection);
  // Those of `launchers` that are visitors, each with its member.
  std::map<Listener::ClientId, uint32_t> clients_of(
      std::span<const Presence* const> launchers) const;

  KeptPort& port_;
  Vacancies& vacancies_;
  Time noted_at_ = monotonic_now();
  std::vector<uint32_t> lost_;   // The members that stand for a loss.
  Time settled_at_ = noted_at_;  // When those last changed, from or to more than one.
  // A sick launcher whose place has been granted. It is told once its successor has started ranks.
  std::optional<std::pair<uint32_t, uint64_t>> relieved_;
  Duration longest_silence_;
  Presence own_;
  std::optional<Listener> listener_;
  std::map<Listener::ClientId, Visitor> visitors_;
  Admission admission_;
  std::vector<Claim> claims_;  // In the latest selection.
};

}  // namespace lc::bootstrap
