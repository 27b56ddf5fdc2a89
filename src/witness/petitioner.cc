#include "witness/petitioner.h"

#include "witness/grantor.h"

namespace tidemark::witness {

Petitioner::Petitioner(env::Env env, const config::Config& config, std::string site,
                       std::uint64_t epoch, Lease& lease,
                       std::function<std::uint64_t()> config_serial)
    : env_(env),
      config_(config),
      site_(std::move(site)),
      epoch_(epoch),
      lease_(lease),
      config_serial_(std::move(config_serial)) {
  for (Line& line : lines_) {
    line.dialer = std::make_unique<env::Dialer>(
        env, kLeaseService, env::ChannelOptions{.silence_limit = kLease},
        env::Dialer::Events{[this, &line] { ask(line); },
                            [this, &line](const env::Message& grant) { on_grant(line, grant); },
                            [&line](const Error&) { line.move_on_at = Nanos::min(); }});
  }
  hurry();
}

// All nodes go round in the same order, so that one reading of etcd there answers many.
void Petitioner::ask_both() {
  timer_->set(renewal_interval(lease_.is_awaited(), env_.loop.random()));
  const std::vector<std::string> nodes = config_.nodes_of(site_);
  const std::array<std::size_t, 3> bounds{0, nodes.size() / 2, nodes.size()};
  for (std::size_t half = 0; half < lines_.size(); ++half) {
    Line& line = lines_.at(half);
    const std::size_t count = bounds.at(half + 1) - bounds.at(half);
    if (count > 0 && env_.clock.boot() >= line.move_on_at) {
      line.dialer->aim_at(nodes[bounds.at(half) + line.turn++ % count]);
      line.move_on_at = env_.clock.boot() + kLease;
    }
    ask(line);
  }
}

void Petitioner::ask(Line& line) {
  proto::LeaseRequest request;
  request.set_asked_at_ns(env_.clock.boot().count());
  request.set_epoch(epoch_);
  request.set_wants_lease(lease_.is_wanted());
  request.set_config(config_serial_());
  line.dialer->send(wire::pack(request));
}

void Petitioner::on_grant(Line& line, const env::Message& message) {
  const auto grant = wire::unpack<proto::LeaseGrant>(message.head);
  if (!grant) return;
  const Nanos now = env_.clock.boot();
  line.move_on_at = now + kLease;
  if (grant->request().wants_lease())
    lease_.grant(std::min(Nanos(grant->request().asked_at_ns()), now));
}

}  // namespace tidemark::witness
