#include "ship/target_line.h"

#include <algorithm>

#include "wire/pack.h"

namespace tidemark::ship {
namespace {

constexpr Nanos kRetryDelay = 1s;
constexpr Nanos kOtherCopyDelay = 100ms;
constexpr env::ChannelOptions kChannel{.silence_limit = 1500ms, .bulk = true};

}  // namespace

TargetLine::TargetLine(env::Env env, Terms terms, Events events)
    : terms_(std::move(terms)),
      events_(std::move(events)),
      dialer_(env, service_of(terms_.shard), kChannel,
              {[this] { greet(); }, [this](const env::Message& message) { on_message(message); },
               [this](const Error& error) {
                 events_.on_close(error);
                 if (nodes_.size() > 1) try_next_copy(kOtherCopyDelay);
               }}) {}

void TargetLine::aim_at(std::vector<std::string> nodes) {
  nodes_ = std::move(nodes);
  dialer_.aim_at(nodes_.front());
}

void TargetLine::try_next_copy(Nanos delay) {
  std::ranges::rotate(nodes_, nodes_.begin() + 1);
  dialer_.aim_at(nodes_.front());
  dialer_.redial(delay);
}

void TargetLine::hang_up(const Error& reason) {
  dialer_.redial(kRetryDelay);
  events_.on_close(reason);
}

void TargetLine::greet() {
  proto::ToTarget message;
  proto::Hello& hello = *message.mutable_hello();
  hello.set_version(kVersion);
  *hello.mutable_epoch() = terms_.epoch;
  hello.set_members(terms_.members);
  for (const auto& [id, size] : terms_.volumes) {
    proto::Volume& volume = *hello.add_volumes();
    volume.set_id(std::to_underlying(id));
    volume.set_size(size);
  }
  dialer_.send(wire::pack(message));
  events_.on_dial();
}

void TargetLine::on_message(const env::Message& message) {
  auto parsed = wire::unpack<proto::ToSource>(message.head);
  if (!parsed) return hang_up({"the standby sent something that cannot be parsed"});
  if (!parsed->has_refusal()) return events_.on_message(std::move(*parsed));
  const proto::Refusal& refusal = parsed->refusal();
  events_.on_close(Error{refusal.reason()});
  try_next_copy(refusal.try_other_copy() ? kOtherCopyDelay : kRetryDelay);
  if (refusal.epoch().number() > terms_.epoch.number()) events_.on_higher_epoch(refusal.epoch());
}

}  // namespace tidemark::ship
