#include "rig/replay/link.hpp"

#include "runtime/scripts/slot_carrier.hpp"

namespace lc::replay {

using net::fabric::Card;
using net::fabric::Route;

class Link::NodesCard final : public Card {
 public:
  NodesCard(Link& link, NodeId node) : link_(link), node_(node) {}

  std::string_view name() const override { return "replay"; }
  bool is_hardware() const override { return true; }
  uint64_t data_mask() const override { return UINT64_MAX; }
  Bytes address() const override { return Bytes(1); }
  void start(Client& client, uint64_t /*tag*/, const net::JobKey& /*key*/) override {
    link_.clients_[node_] = client_ = &client;
  }
  std::optional<Route> route_to(JobRank peer, ByteView /*address*/) override {
    return Route{peer, peer};
  }
  std::unique_ptr<net::fabric::Region> register_memory(std::span<std::byte> /*bytes*/,
                                                       net::fabric::Access /*access*/) override {
    meter().add(Job::kRegistration, 0);
    return std::make_unique<net::fabric::Region>();
  }
  bool send(Route to, ByteView packet) override {
    return link_.clients_.at(to.peer)->on_packet(packet), true;
  }
  bool write(const Write& write) override { return link_.write(write), true; }
  bool progress() override { return link_.complete(*client_); }
  bool sleep(Duration /*timeout*/, int /*other_fd*/) override { return false; }
  void close() override {}

 private:
  Link& link_;
  NodeId node_;
  Client* client_ = nullptr;
};

Link::Link(const Scene& scene, Stage& stage) : scene_(scene), stage_(stage) {
  const net::JobKey key = runtime::SlotCarrier::key_for(Scene::kJobKey, Scene::kComm);
  for (const Part* part : {&scene.scalar, &scene.pieces, &scene.agreement}) {
    for (const script::Row& row : part->script->rows()) {
      for (const NodeId to : receivers_of(row)) {
        if (peers_.contains(to)) continue;
        const net::fabric::SlotEndpoint::Options options{to, scene.options.nodes, key, 1};
        peers_.try_emplace(to, card_of(to), no_sets_, options, static_cast<Client&>(*this))
            .first->second.learn_address(scene.node, {});
      }
    }
  }
}

std::unique_ptr<Card> Link::card_of(NodeId node) {
  return std::make_unique<NodesCard>(*this, node);
}

std::vector<NodeId> Link::peers() const {
  std::vector<NodeId> nodes;
  nodes.reserve(peers_.size());
  for (const auto& [node, endpoint] : peers_) nodes.push_back(node);
  return nodes;
}

void Link::let_peers_answer() {
  for (auto& [node, endpoint] : peers_) endpoint.progress(now_);
}

void Link::write(const Card::Write& write) {
  const auto& [first, second] = write.sources;
  slots::Trailer trailer{};
  copy_bytes((second.bytes.empty() ? first : second).bytes.last(sizeof trailer),
             reinterpret_cast<std::byte*>(&trailer));
  const slots::Gist& gist = trailer.gist;
  if (sent.empty()) counts_ = {};
  sent.push_back({write.to.peer, gist, gist.is_agreement() ? ByteView() : first.bytes});

  const bool is_scalar = gist.seq % 2 == Scene::scalar_seq(1);
  const Job job = gist.is_agreement() ? (is_scalar ? Job::kPostControl : Job::kClosingPost)
                  : gist.form == sum::Form::kRaw ? Job::kPostResult
                                                 : Job::kPostAddend;
  if (job == Job::kPostAddend) stage_.addends.store(++counts_[0], std::memory_order_release);
  if (job != Job::kPostAddend && gist.votes == 0) {
    (is_scalar ? stage_.scalar_reports : stage_.vector_reports)
        .store(++counts_[is_scalar ? 1 : 2], std::memory_order_release);
  }
  const double ns = (gist.bytes + sizeof trailer) / scene_.options.link_bytes_per_ns;
  free_at_ = std::max(free_at_, now_) + Duration(static_cast<int64_t>(ns));
  under_way_.push({write.scratch, free_at_ + scene_.options.round_trip, job});
  events.emplace_back(job, true);
}

bool Link::complete(Card::Client& client) {
  bool any = false;
  for (; !under_way_.empty() && under_way_.front().done <= now_; any = true) {
    const UnderWay done = under_way_.pop();
    events.emplace_back(done.job, false);
    client.on_written(*done.write);
  }
  return any;
}

}  // namespace lc::replay
