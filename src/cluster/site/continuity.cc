#include "site/continuity.h"

#include <algorithm>

#include "base/rules.h"
#include "wire/register.h"

namespace tidemark::site {
namespace {

class Roll {
 public:
  Roll(proto::Continuity noted, std::size_t members, Hear hear, Callback<Result<RollCall>> done)
      : noted_(std::move(noted)), hear_(hear), runs_(members), done_(std::move(done)) {}

  void take(std::size_t member, const Result<Bytes>& run) {
    if (!done_) return;
    if (run) {
      runs_[member] = *run;
      ++(std::ranges::count(noted_.runs(), *run) > 0 ? same_ : changed_);
    } else {
      problem_ = run.error();
      ++silent_;
    }
    // A config that lists fewer members than before must not lower the bar.
    const bool is_unbroken = 2 * same_ > std::max<std::size_t>(runs_.size(), noted_.runs_size());
    const bool is_decided = is_unbroken || is_most(changed_);
    if (same_ + changed_ + silent_ < runs_.size() && (hear_ == Hear::kAll || !is_decided)) return;
    if (!is_most(same_ + changed_)) return std::exchange(done_, {})(std::unexpected(problem_));
    std::exchange(done_, {})(RollCall{runs_, is_unbroken});
  }

 private:
  bool is_most(std::size_t members) const { return 2 * members > runs_.size(); }

  proto::Continuity noted_;
  Hear hear_;
  std::vector<Bytes> runs_;
  std::size_t same_ = 0;
  std::size_t changed_ = 0;
  std::size_t silent_ = 0;
  Error problem_;
  Callback<Result<RollCall>> done_;
};

Result<proto::Continuity> parse(const Result<env::Entry>& entry) {
  TRY(entry);
  return wire::parse_value<proto::Continuity>(kContinuityKey, *entry, kContinuityFormat);
}

}  // namespace

Doubt::Doubt(const proto::Continuity& noted, env::Revision its_revision)
    : break_at_(noted.break_at() != 0 ? env::Revision{noted.break_at()} : its_revision),
      is_vouched_for_(noted.is_vouched_for()),
      past_(noted.past()) {}

bool Doubt::covers(env::Revision written_at) const {
  return !is_vouched_for_ && (!break_at_ || written_at <= *break_at_) &&
         rule_holds("doubt-keys-from-before-a-break");
}

void call_the_roll(env::Etcd& etcd, const proto::Continuity& noted, Hear hear,
                   Callback<Result<RollCall>> done) {
  const std::size_t members = etcd.count_members();
  const auto roll = std::make_shared<Roll>(noted, members, hear, std::move(done));
  for (std::size_t member = 0; member < members; ++member) {
    etcd.read_run(member, [roll, member](const Result<Bytes>& run) { roll->take(member, run); });
  }
}

// The runs were listed before the read and are found after it, so they have spanned it. That holds
// for a stale list too.
void read_as_evidence(env::Etcd& etcd, Callback<Callback<>> read, Callback<Result<Doubt>> done) {
  etcd.get(kContinuityKey, [&etcd, read = std::move(read),
                            done = std::move(done)](const Result<env::Entry>& entry) mutable {
    auto noted = parse(entry);
    if (!noted) return done(std::unexpected(noted.error()));
    auto judge = [doubt = Doubt(*noted, entry->revision),
                  done = std::move(done)](const Result<RollCall>& roll) mutable {
      if (!roll) return done(std::unexpected(roll.error()));
      done(roll->is_unbroken ? doubt : Doubt{});
    };
    read([&etcd, noted = std::move(*noted), judge = std::move(judge)]() mutable {
      call_the_roll(etcd, noted, Hear::kEnough, std::move(judge));
    });
  });
}

void read_noted_doubt(env::Etcd& etcd, Callback<Result<Doubt>> done) {
  etcd.get(kContinuityKey, [done = std::move(done)](const Result<env::Entry>& entry) mutable {
    const auto noted = parse(entry);
    if (!noted) return done(std::unexpected(noted.error()));
    done(Doubt(*noted, entry->revision));
  });
}

}  // namespace tidemark::site
