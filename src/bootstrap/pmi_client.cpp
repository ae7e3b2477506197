#include "bootstrap/pmi_client.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "base/folder.hpp"
#include "bootstrap/change_watcher.hpp"
#include "bootstrap/dial.hpp"
#include "bootstrap/messages.hpp"
#include "bootstrap/pmi_relay.hpp"
#include "bootstrap/variables.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {
namespace {

// A copy of this process's connection to there, if it has one.
Fd find_connection(net::Endpoint to) {
  for (const std::string& name : names_in("/proc/thread-self/fd")) {
    const int fd = parse_number<int>(name).value_or(-1);
    if (net::remote_endpoint(fd) == to) return Fd(::fcntl(fd, F_DUPFD_CLOEXEC, 0));
  }
  return {};
}

Fd connect_to_launcher(Time deadline, bool begun) {
  if (has_pmi_descriptor()) return socket_variable("PMI_FD");
  const std::string text = environment_value("PMI_PORT").value_or("");
  const auto address = parse_host_port(text);
  if (!address) throw Error(LC_ERR_STARTUP, fmt::format("PMI_PORT={} is not HOST:PORT", text));
  const net::Endpoint launcher{net::resolve_host(address->host), address->port};
  // MPICH's launcher stops listening to a rank's first connection when it makes a second.
  if (Fd shared = begun ? find_connection(launcher) : Fd()) return shared;
  net::Connecting attempt = connect_once(launcher, deadline);
  errno = attempt.error;
  if (attempt.error != 0) throw_errno(LC_ERR_STARTUP, "reach the launcher at PMI_PORT=" + text);
  return std::move(attempt.socket);
}

bool succeeded(const PmiLine& reply) { return reply["rc"].empty() || reply["rc"] == "0"; }

void require(bool condition, std::string_view what) {
  if (!condition) throw Error(LC_ERR_STARTUP, fmt::format("the launcher's PMI server {}", what));
}

}  // namespace

PmiClient::PmiClient(Time deadline, bool begun) : socket_(connect_to_launcher(deadline, begun)) {
  if (has_pmi_descriptor()) {
    size_ = number_variable("PMI_SIZE", 1, kMaxRanks);
    rank_ = number_variable("PMI_RANK", 0, size_ - 1);
  } else {
    introduce_at_port(deadline);
  }
  if (!begun) begin(deadline);
  store_name_ = ask("cmd=get_my_kvsname", "my_kvsname", deadline)["kvsname"];
}

void PmiClient::begin(Time deadline) {
  require(succeeded(ask("cmd=init pmi_version=1 pmi_subversion=1", "response_to_init", deadline)),
          "does not speak version 1");
  const bool under_slurm = has_pmi_descriptor() && environment_value("PMI_JOBID");
  if (!under_slurm) return;
  relay_begun_session(static_cast<int>(number_variable("PMI_FD", 0, INT32_MAX)));
  socket_ = PmiSocket(socket_variable("PMI_FD"));
}

void PmiClient::introduce_at_port(Time deadline) {
  ask(fmt::format("cmd=initack pmiid={}", number_variable("PMI_ID", 0, INT32_MAX)), "initack",
      deadline);
  size_ = parse_number<uint32_t>(await("set", deadline)["size"]).value_or(0);
  rank_ = parse_number<uint32_t>(await("set", deadline)["rank"]).value_or(size_);
  await("set", deadline);  // A debugging flag.
  require(rank_ < size_ && size_ <= kMaxRanks, "gave an impossible rank or size");
}

void PmiClient::put(std::string_view key, std::string_view value, Time deadline) {
  const auto request = fmt::format("cmd=put kvsname={} key={} value={}", store_name_, key, value);
  require(succeeded(ask(request, "put_result", deadline)), "refused to store a key");
}

void PmiClient::barrier(Time deadline) {
  require(succeeded(ask("cmd=barrier_in", "barrier_out", deadline)), "failed a barrier");
}

std::optional<std::string> PmiClient::get(std::string_view key, Time deadline) {
  const PmiLine reply =
      ask(fmt::format("cmd=get kvsname={} key={}", store_name_, key), "get_result", deadline);
  return succeeded(reply) ? std::optional(reply["value"]) : std::nullopt;
}

void PmiClient::finalize(Time deadline) { ask("cmd=finalize", "finalize_ack", deadline); }

void PmiClient::abort(int exit_code) {
  socket_.send(fmt::format("cmd=abort exitcode={}", exit_code));
}

PmiLine PmiClient::ask(std::string request, std::string_view reply, Time deadline) {
  require(std::exchange(answered_, false), "has left an earlier question unanswered");
  socket_.send(std::move(request));
  PmiLine answer = await(reply, deadline);
  answered_ = true;
  return answer;
}

PmiLine PmiClient::await(std::string_view reply, Time deadline) {
  while (true) {
    if (auto line = socket_.receive()) {
      require((*line)["cmd"] == reply, "gave an answer that does not fit the question");
      return std::move(*line);
    }
    require(socket_.is_open(), "has hung up");
    require(await_events({socket_.fd()}, POLLIN, deadline),
            "did not answer within the start-up timeout: some rank may not have called lc_init, "
            "but PMI does not say which");
  }
}

}  // namespace lc::bootstrap
