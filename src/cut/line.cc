#include "cut/line.h"

namespace tidemark::cut {
namespace {
constexpr Nanos kDelayAfterRefusal = 1s;
}

Line::Line(env::Env env, const Options& options, Events events)
    : env_(env),
      options_(options),
      events_(std::move(events)),
      dialer_(env, kService, {},
              {.on_dial = [this] { greet(); },
               .on_message = [this](const env::Message& message) { on_message(message); },
               .on_close =
                   [this](const Error&) {
                     forget();
                     events_.on_lost();
                   }}) {}

void Line::aim_at(const std::string& node, wire::Hello hello, Nanos delay) {
  hello_ = std::move(hello);
  dialer_.aim_at(node);
  dialer_.redial(delay);
  forget();
}

void Line::forget() {
  term_.reset();
  probed_at_.reset();
}

void Line::greet() {
  wire::ToLeader message;
  *message.mutable_hello() = hello_;
  message.mutable_hello()->set_version(kVersion);
  message.mutable_hello()->set_epoch(options_.epoch);
  send(message);
}

void Line::give_up(const std::string& reason) {
  if (std::exchange(logged_reason_, reason) != reason) {
    env_.log.error("cannot take part in the cuts of {}: {}", node(), reason);
  }
  dialer_.redial(kDelayAfterRefusal);
  forget();
  events_.on_lost();
}

void Line::on_message(const env::Message& message) {
  const Nanos received = message.arrived.value_or(env_.clock.steady());
  const auto parsed = parse_to_member(message.head);
  if (!parsed) return give_up(parsed.error().message);
  if (!parsed->refusal().empty()) return give_up(parsed->refusal());
  if (parsed->has_term() == term_.has_value() || (parsed->has_echo() && !probed_at_)) {
    return give_up("the leader sent a message out of turn");
  }
  if (!term_) {
    term_ = Term{parsed->term()};
    hello_.clear_lost_deputy();
    logged_reason_.clear();
    return events_.on_welcome();
  }
  std::optional<Exchange> exchange;
  if (parsed->has_echo()) {
    exchange = {*std::exchange(probed_at_, std::nullopt), Nanos{parsed->echo().time()}, received,
                Nanos{parsed->echo().turnaround()}};
  }
  events_.on_news(*parsed, exchange);
}

void Line::probe(Nanos bound_width) {
  wire::ToLeader message;
  message.mutable_probe()->set_bound_width(std::max(bound_width, 0ns).count());
  probed_at_ = env_.clock.steady();
  send(message);
}

void Line::send(const wire::ToLeader& message) {
  dialer_.send({.head = message.SerializeAsString()});
}

}  // namespace tidemark::cut
