#include "setup/sentry.h"

#include <algorithm>
#include <boost/asio/post.hpp>

#include "os/scheduling.h"
#include "os/tls_context.h"

namespace tidemark::setup {
namespace {

constexpr Nanos kInterval = 1s;
constexpr std::uint64_t kRoundsOnAConnection = 10;  // Only a new one shows a renewed certificate.

}  // namespace

Sentry::Sentry(const config::Config& config, const std::string& node)
    : config_(config), site_(config.nodes.at(node).site), credentials_{config.tls_dir, node} {
  boost::asio::post(io_, [this] { look(); });
  thread_ = std::thread([this] {
    os::schedule_as(env::Priority::kBackground);
    io_.run();
  });
}

Sentry::~Sentry() {
  io_.stop();
  thread_.join();
}

void Sentry::watch_etcd(bool watches) {
  const std::scoped_lock lock(mutex_);
  members_ = watches ? config_.sites.at(site_).etcd : std::vector<config::Address>{};
}

void Sentry::describe(admin::proto::Fitness& fitness) {
  const std::scoped_lock lock(mutex_);
  fitness.MergeFrom(found_);
}

void Sentry::look() {
  const auto members = [this] {
    const std::scoped_lock lock(mutex_);
    return members_;
  }();
  if (members.empty()) {
    checkup_.reset();
    return note(std::nullopt);
  }
  if (!checkup_ || ++rounds_ % kRoundsOnAConnection == 0)
    checkup_.emplace(io_, members, credentials_);
  checkup_->run([this](etcd::Condition condition) { note(std::move(condition)); });
}

// An election, a member's restart or a copy of files is soon over, so a fault must show twice.
void Sentry::note(std::optional<etcd::Condition> condition) {
  admin::proto::Fitness found;
  if (const auto identity = os::TlsIdentity::load(credentials_.tls_dir, credentials_.identity)) {
    const Status usable = identity->refresh();
    if (std::exchange(had_unusable_files_, !usable) && !usable) {
      found.set_certificate_problem(usable.error().message);
    }
    found.set_certificate_seconds_left(identity->time_left().count());
  }
  condition ? elections_.judge(*condition) : void(elections_ = {});
  if (condition && before_) {
    admin::proto::Fitness::Etcd& etcd = *found.mutable_etcd();
    if (!before_->obstacle().empty()) etcd.set_obstacle(condition->obstacle());
    for (const std::string& member : condition->silent_members) {
      if (std::ranges::count(before_->silent_members, member) > 0) etcd.add_silent_members(member);
    }
    if (const auto left = condition->certificate_time_left) {
      etcd.set_certificate_seconds_left(left->count());
    }
  }
  before_ = std::move(condition);
  {
    const std::scoped_lock lock(mutex_);
    found_ = std::move(found);
  }
  timer_.expires_after(kInterval);
  timer_.async_wait([this](boost::system::error_code) { look(); });
}

}  // namespace tidemark::setup
