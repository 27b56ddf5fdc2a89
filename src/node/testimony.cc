#include "node/testimony.h"

#include <algorithm>

namespace tidemark::node {
namespace {

using mirror::Evidence;

constexpr Nanos kRetryDelay = 50ms;

std::string service_of(const std::string& shard) { return "testimony/" + shard; }

}  // namespace

WitnessStand::WitnessStand(env::Env env, const std::string& shard,
                           std::move_only_function<proto::Testimony(std::uint64_t)> testify)
    : testify_(std::move(testify)),
      callers_(env.network, service_of(shard),
               {[](const env::Peer&) { return true; },
                [this](wire::CallerId caller, const proto::Question& question, const Bytes&) {
                  callers_.send(caller, wire::pack(testify_(question.epoch())));
                }}) {}

Hearing::Hearing(env::Env env, const store::Store& store, const std::string& shard,
                 std::uint64_t epoch, const std::vector<std::string>& nodes, Events events)
    : store_(store), epoch_(epoch), events_(std::move(events)) {
  for (const std::string& node : nodes) {
    Copy& copy = copies_.emplace_back();
    auto ask = [&copy, epoch] {
      proto::Question question;
      question.set_epoch(epoch);
      copy.dialer->send(wire::pack(question));
    };
    copy.dialer = std::make_unique<env::Dialer>(
        env, service_of(shard), env::ChannelOptions{},
        env::Dialer::Events{ask,
                            [this, &copy](const env::Message& reply) { on_answer(copy, reply); }});
    copy.dialer->aim_at(node);
  }
}

void Hearing::on_answer(Copy& copy, const env::Message& message) {
  const auto testimony = wire::unpack<proto::Testimony>(message.head);
  if (testimony && testimony->epoch().number() > epoch_) {
    return events_.on_higher_epoch(testimony->epoch());
  }
  if (!testimony || !testimony->is_complete()) return copy.dialer->redial(kRetryDelay);
  Evidence answer = Evidence::kNone;
  for (const auto& held : testimony->held())
    answer = std::max(answer, mirror::weigh(held, store_, epoch_));
  copy.answer = answer;
  answer == Evidence::kLacks ? events_.on_lost() : events_.on_change();
}

bool Hearing::is_in_favour() const {
  return std::ranges::count(copies_, Evidence::kHolds, &Copy::answer) > 0 ||
         std::ranges::count(copies_, Evidence::kNone, &Copy::answer) == std::ssize(copies_);
}

}  // namespace tidemark::node
