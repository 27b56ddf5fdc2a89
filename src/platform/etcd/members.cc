#include "etcd/members.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>
#include <optional>
#include <utility>

#include "config/address.h"

namespace tidemark::etcd {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr Nanos kPatience = 300ms;
constexpr Nanos kLongPatience = 1s;
constexpr Nanos kCallLimit = 2s;
constexpr std::size_t kMaxCalls = 8;
constexpr std::size_t kMaxLate = 32;       // For each member. One more closes the oldest.
constexpr std::size_t kMaxWaiting = 1024;  // A further call fails at once.

}  // namespace

// One job, and its copies that are under way.
class Members::Call {
 public:
  Call(Members& owner, Waiting waiting)
      : owner_(owner),
        job_(std::move(waiting.job)),
        deadline_(waiting.deadline),
        timer_(owner.io_) {}

  void send_copy() {
    const std::size_t member = latest_member_ = owner_.preferred_;
    causes_.try_emplace(member, "no answer");
    const auto copy = copies_.emplace(copies_.end(), member, owner_.connection_to(member));
    copy->connection->post(job_.request, [this, copy](Result<std::string> reply) {
      Copy ended = std::move(*copy);
      copies_.erase(copy);
      if (!reply) return on_error(ended, reply.error());
      on_reply(ended, std::move(*reply));
    });
    wait();
  }

 private:
  struct Copy {
    std::size_t member;
    std::unique_ptr<Connection> connection;
  };

  void wait() {
    timer_lifetime_.renew();  // A wait that has already ended cannot be cancelled.
    timer_.expires_at(std::min(deadline_, SteadyClock::now() + owner_.patience_));
    timer_.async_wait(timer_lifetime_.guard([this](boost::system::error_code) { on_silence(); }));
  }

  void on_silence() {
    owner_.move_on_from(latest_member_);
    if (SteadyClock::now() >= deadline_) owner_.patience_ = kLongPatience;
    if (is_in_doubt_ || SteadyClock::now() >= deadline_) return give_up();
    quick_retries_ = 0;
    keep_handshakes(owner_.preferred_);
    send_copy();
  }

  void on_error(const Copy& copy, const Error& error) {
    causes_[copy.member] = error.message;
    lost_a_sent_copy_ |= copy.connection->may_have_sent();
    owner_.members_[copy.member].idle.clear();
    owner_.move_on_from(copy.member);
    if (is_in_doubt_) {
      if (copies_.empty()) give_up();
    } else if (quick_retries_++ < owner_.members_.size() && SteadyClock::now() < deadline_) {
      send_copy();
    }
  }

  void on_reply(Copy& copy, std::string reply) {
    owner_.preferred_ = copy.member;
    owner_.members_[copy.member].idle.push_back(std::move(copy.connection));
    if (deadline_ - SteadyClock::now() > kCallLimit - kPatience) owner_.patience_ = kPatience;
    keep_handshakes();
    const bool has_rival = lost_a_sent_copy_ || !copies_.empty();
    if (!has_rival || job_.may_be_own_doing == nullptr || !job_.may_be_own_doing(reply)) {
      return finish(std::move(reply));
    }
    // A copy that is still under way may yet say that it was the one.
    is_in_doubt_ = true;
    if (copies_.empty()) give_up();
  }

  // Drops the copies that were not sent, to one member or to all.
  void keep_handshakes(std::optional<std::size_t> member = std::nullopt) {
    std::erase_if(copies_, [&](Copy& copy) {
      if (copy.connection->may_have_sent() || member.value_or(copy.member) != copy.member)
        return false;
      auto& idle = owner_.members_[copy.member].idle;
      if (copy.connection->keep_handshake()) idle.insert(idle.begin(), std::move(copy.connection));
      return true;
    });
  }

  void give_up() {
    keep_handshakes();
    if (is_in_doubt_) {
      return finish(fail("etcd's answer to a write was lost, so it may or may not have happened"));
    }
    std::string causes;
    for (const auto& [member, cause] : causes_) {
      causes += fmt::format("{}{}: {}", causes.empty() ? "" : "; ",
                            config::format_address(owner_.members_[member].address), cause);
    }
    finish(fail("etcd is not available ({})", causes));
  }

  // Destroys this call. `done` comes last, since it may destroy the owner too.
  void finish(Result<std::string> result) {
    auto done = std::move(job_.done);
    Members& owner = owner_;
    for (Copy& copy : copies_) {
      if (copy.connection->may_have_sent())
        owner.await_late_reply(copy.member, std::move(copy.connection));
    }
    owner.calls_.remove_if([this](const Call& call) { return &call == this; });
    owner.start_waiting_jobs();
    done(std::move(result));
  }

  Members& owner_;
  Job job_;
  SteadyClock::time_point deadline_;
  boost::asio::steady_timer timer_;
  Lifetime timer_lifetime_;
  std::list<Copy> copies_;
  std::map<std::size_t, std::string> causes_;  // By member.
  std::size_t latest_member_ = 0;
  std::size_t quick_retries_ = 0;
  bool lost_a_sent_copy_ = false;
  bool is_in_doubt_ = false;
};

Members::Members(boost::asio::io_context& io, const std::vector<config::Address>& addresses,
                 Credentials credentials)
    : io_(io),
      credentials_(std::move(credentials)),
      members_(addresses.size()),
      preferred_(std::hash<std::string>{}(credentials_.identity) % addresses.size()),
      patience_(kPatience) {
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    members_[index].address = addresses[index];
  }
}

Members::~Members() = default;

void Members::submit(Job job) {
  if (waiting_.size() >= kMaxWaiting) return refuse(std::move(job));
  waiting_.push_back({std::move(job), SteadyClock::now() + kCallLimit});
  start_waiting_jobs();
}

void Members::prefer(const config::Address& member) {
  const auto found = std::ranges::find(members_, member, &Member::address);
  if (found != members_.end()) preferred_ = found - members_.begin();
}

// Waiting jobs need no timer: the calls ahead of them have earlier deadlines.
void Members::start_waiting_jobs() {
  for (; !waiting_.empty() && calls_.size() < kMaxCalls; waiting_.pop_front()) {
    if (SteadyClock::now() >= waiting_.front().deadline) {
      refuse(std::move(waiting_.front().job));
    } else {
      calls_.emplace_back(*this, std::move(waiting_.front())).send_copy();
    }
  }
}

void Members::refuse(Job job) {
  boost::asio::post(io_, lifetime_.guard([done = std::move(job.done)]() mutable {
    done(fail("etcd is not keeping up: too many calls are waiting for it"));
  }));
}

std::unique_ptr<Connection> Members::connection_to(std::size_t member) {
  auto& [address, idle, late] = members_[member];
  if (idle.empty()) return std::make_unique<Connection>(io_, address, credentials_);
  std::unique_ptr<Connection> connection = std::move(idle.back());
  idle.pop_back();
  return connection;
}

void Members::await_late_reply(std::size_t member, std::unique_ptr<Connection> connection) {
  Member& owner = members_[member];
  if (owner.late.size() == kMaxLate) owner.late.pop_front();
  const auto place = owner.late.insert(owner.late.end(), std::move(connection));
  (*place)->redirect([&owner, place](const Result<std::string>& reply) {
    if (reply) owner.idle.push_back(std::move(*place));
    owner.late.erase(place);
  });
}

void Members::move_on_from(std::size_t member) {
  if (preferred_ == member) preferred_ = (member + 1) % members_.size();
}

}  // namespace tidemark::etcd
