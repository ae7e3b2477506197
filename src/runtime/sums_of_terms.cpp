// Each rank adds its terms into wide integers, an allreduce adds those, and each rank rounds.

#include "runtime/sums_of_terms.hpp"

#include "runtime/arguments.hpp"
#include "sum/term_sum.hpp"

namespace lc::runtime {

namespace {

class SumsOfTerms : public Stages {
 public:
  explicit SumsOfTerms(const TermArguments& arguments)
      : type_(arguments.type),
        out_(static_cast<std::byte*>(arguments.sums)),
        sums_(arguments.sum_count) {}

  protocol::Call call() const {
    return protocol::call_for(protocol::Purpose::kSumTerms,
                              {.count = sums_.size() * sum::TermSum::kWords,
                               .kind = protocol::Kind::kAllreduce,
                               .type = LC_INT64,
                               .op = LC_SUM},
                              type_);
  }

  void take_input(ByteView terms, uint64_t first, uint64_t bytes) override {
    for (const uint64_t end = first + bytes; first < end;) {
      const uint64_t each = terms.size() / sums_.size();
      const uint64_t some = std::min(end - first, each - first % each);
      sum::add_terms(type_, terms.subspan(first, some), sums_[first / each]);
      first += some;
    }
  }

  bool fill_in_next(Request& request) override {
    request.in = request.out = reinterpret_cast<std::byte*>(sums_.data());
    request.given = {0, request.call.count};
    return true;
  }

  void finish() noexcept override {
    for (size_t i = 0; i < sums_.size(); ++i)
      sum::round_terms(type_, sums_[i], out_ + i * sum::element_bytes(type_));
  }

 private:
  lc_type type_;
  std::byte* out_;
  std::vector<sum::TermSum> sums_;
};

}  // namespace

void prepare_sum_terms(Request& request, Communicator& comm, const TermArguments& arguments) {
  constexpr uint64_t kMostSums = uint64_t{1} << 32;
  constexpr uint64_t kMostTerms = uint64_t{1} << 53;
  const auto [terms, term_count, sums, sum_count, type] = arguments;
  require(type == LC_FLOAT64 || type == LC_FLOAT32, "the terms must be float64 or float32");
  require(sum_count < kMostSums && term_count < kMostTerms / std::max<uint64_t>(sum_count, 1),
          "a count is too large");
  const uint64_t out_bytes = sum_count * sum::element_bytes(type);
  require_buffer(terms, term_count * out_bytes, "the buffer of the terms");
  require_buffer(sums, out_bytes, "the buffer for the sums");

  auto stages = std::make_unique<SumsOfTerms>(arguments);
  request.call = stages->call();
  request.receives.push_back({.data = sums, .bytes = out_bytes});
  give_stages(request, comm, std::move(stages),
              {static_cast<const std::byte*>(terms), term_count * out_bytes});
  // It depends on no earlier call, and so may overlap them.
  if (!request.stages->input_is_due) begin_next_stage(request);
}

}  // namespace lc::runtime
