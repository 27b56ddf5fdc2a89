#include "node/witness.h"

#include <algorithm>

#include "base/rules.h"
#include "notes/notebook.h"
#include "site/continuity_keeper.h"
#include "wire/pack.h"

namespace tidemark::node {
namespace {

using site::proto::Continuity;

constexpr Nanos kTick = 200ms;
constexpr Nanos kLookInterval = 600ms;
constexpr Nanos kRound = 3s;  // A node whose etcd hangs takes 2 s to answer.
constexpr std::size_t kAskedAtOnce = 2;

// No cut is committed without a source, and the first epoch's record counts every break.
bool is_from_the_first_start(const wire::SiteRecord& record) {
  return record.epoch().number() == 1 && record.refills() == 0 && record.committed().number() != 0;
}

}  // namespace

Witness::Witness(env::Env env, const config::Config& config, std::string node,
                 const site::Membership& membership, bool began_empty,
                 std::function<bool()> has_word)
    : env_(env),
      config_(config),
      node_(std::move(node)),
      site_(config.nodes.at(node_).site),
      membership_(membership),
      began_empty_(began_empty),
      has_word_(std::move(has_word)),
      next_to_ask_(std::distance(config.nodes.begin(), config.nodes.find(node_)) * kAskedAtOnce),
      timer_(env.loop.timer([this] { tick(); })) {
  timer_->set(0ns);
}

bool Witness::is_source() const {
  return wire::role_of(membership_.record(), site_) == wire::Role::kSource;
}

void Witness::tick() {
  timer_->set(kTick);
  if (has_word_()) note_source_heard();
  if (const Nanos now = env_.clock.steady(); now >= next_look_) {
    next_look_ = now + kLookInterval;
    look_at_etcd();
  }
  if (is_source() || (knows_the_past_ && !owes_a_note_)) return lines_.clear();
  ask_the_source();
}

void Witness::look_at_etcd() {
  const bool awaits_the_word = is_source() && membership_.is_informed();
  if (!knows_the_past_ && !awaits_the_word && !std::exchange(is_reading_, true)) {
    read_etcd([this](const Reading&) { is_reading_ = false; });
  }
  if (membership_.leader() != node_ || owes_a_note_ || std::exchange(is_key_busy_, true)) return;
  key_.read([this](const Status& read) {
    is_key_busy_ = false;
    owes_a_note_ = read && !key_.value().runs().empty() && key_.value().past() != Continuity::KNOWN;
    if (owes_a_note_) lines_.clear();
  });
}

void Witness::read_etcd(Callback<Reading> done) {
  const auto stored = std::make_shared<Result<site::StoredRecord>>(fail("etcd does not answer"));
  auto read = [this, stored](Callback<> then) {
    site::read_record(env_.etcd,
                      lifetime_.guard([stored, then = std::move(then)](auto found) mutable {
                        *stored = std::move(found);
                        then();
                      }));
  };
  auto judge = [this, stored, done = std::move(done)](const Result<site::Doubt>& doubt) mutable {
    Continuity::Past past = doubt && *stored ? doubt->past() : Continuity::DOUBTED;
    if (doubt && doubt->is_noted() && *stored && is_from_the_first_start((*stored)->record)) {
      past = Continuity::KNOWN;
    }
    if (*stored && !rule_holds("a-restarted-site-may-have-forgotten")) past = Continuity::KNOWN;
    // The releases that did not say believed any disk but an empty one.
    const bool is_believed =
        past == Continuity::KNOWN || (past == Continuity::UNSAID && !began_empty_);
    if (is_believed) {
      knows_the_past_ |=
          (*stored)->record.epoch().number() <= membership_.record().epoch().number();
      if (!knows_the_past_) next_look_ = {};  // The leader is about to tell it of that epoch.
    }
    done(Reading{*stored, past == Continuity::KNOWN});
  };
  site::read_as_evidence(env_.etcd, lifetime_.guard(read), lifetime_.guard(std::move(judge)));
}

void Witness::ask_the_source() {
  mirror::proto::ToNotebook question;
  question.set_version(notes::kNotebookVersion);
  question.set_epoch(membership_.record().epoch().number());
  question.set_wants_word(true);
  const Nanos now = env_.clock.steady();
  if (!lines_.empty() && now < next_round_) {
    for (env::Dialer& line : lines_) {
      if (line.has_answered()) line.send(wire::pack(question));
    }
    return;
  }
  next_round_ = now + kRound;
  const std::vector<std::string> nodes = config_.nodes_of(config_.other_site(site_));
  if (lines_.empty()) {
    for (std::size_t count = 0; count < std::min(kAskedAtOnce, nodes.size()); ++count) {
      auto greet = [this, count, question] {
        std::next(lines_.begin(), static_cast<std::ptrdiff_t>(count))->send(wire::pack(question));
      };
      lines_.emplace_back(env_, notes::kNotebookService, env::ChannelOptions{.silence_limit = 10s},
                          env::Dialer::Events{greet, std::bind_front(&Witness::on_answer, this)});
    }
  }
  for (env::Dialer& line : lines_) line.aim_at(nodes[next_to_ask_++ % nodes.size()]);
}

void Witness::on_answer(const env::Message& message) {
  const auto answer = wire::unpack<mirror::proto::Testimony>(message.head);
  if (answer && answer->has_word() && answer->epoch().source_site() != site_ &&
      answer->epoch().number() >= membership_.record().epoch().number()) {
    note_source_heard();
  }
}

// If the key has moved meanwhile, the leader reads it again, and then asks again.
void Witness::note_source_heard() {
  knows_the_past_ = true;
  if (!std::exchange(owes_a_note_, false)) return;
  Continuity next = site::successor_of(key_);
  next.set_past(Continuity::KNOWN);
  is_key_busy_ = true;
  key_.swap(next, [this](wire::Swap) { is_key_busy_ = false; });
}

}  // namespace tidemark::node
