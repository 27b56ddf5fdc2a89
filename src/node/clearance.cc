#include "node/clearance.h"

#include <algorithm>

#include "base/rules.h"
#include "node/witness.h"

namespace tidemark::node {
namespace {

using mirror::Evidence;

constexpr Nanos kTick = 100ms;
constexpr Nanos kPatienceWithSite = 300ms;  // One failed machine must not keep another down.
constexpr Nanos kPatienceWithStandby = 2s;

}  // namespace

Clearance::Clearance(env::Env env, const store::Store& store, const mirror::NoteLines& peer_notes,
                     Options options, Events events)
    : env_(env),
      store_(store),
      peer_notes_(peer_notes),
      options_(std::move(options)),
      events_(std::move(events)),
      began_at_(env.clock.steady()),
      timer_(env.loop.timer([this] {
        timer_->set(kTick);
        if (!etcd_answer_) read_etcd();
        decide();
      })) {
  timer_->set(0ns);
  if (options_.past == Past::kJustPromoted || !rule_holds("ask-peers-for-the-epoch")) return;
  survey_ = std::make_unique<admin::Survey>(env, options_.peers, options_.record);
  survey_->ask({}, kPatienceWithSite, [this](const admin::Answers& answers) {
    const wire::Epoch highest = answers.highest.epoch();
    survey_.reset();
    highest.number() > epoch() ? end_in(highest) : decide();
  });
}

void Clearance::read_etcd() {
  if (std::exchange(is_reading_, true)) return;
  read_note(env_, options_.shard, lifetime_.guard([this](const Result<StoredNote>& stored) {
    is_reading_ = false;
    etcd_problem_ = stored ? "" : stored.error().message;
    if (stored) etcd_answer_ = mirror::weigh(stored->note, store_, epoch());
    etcd_answer_ == Evidence::kLacks ? refuse("etcd") : decide();
  }));
}

void Clearance::ask_standby() {
  hearing_ = std::make_unique<Hearing>(
      env_, store_, options_.shard, epoch(), options_.copies,
      Hearing::Events{[this] { decide(); }, [this] { refuse("the standby"); },
                      [this](const wire::Epoch& higher) { end_in(higher); }});
}

bool Clearance::has_heard_the_site() const {
  if (env_.clock.steady() - began_at_ >= kPatienceWithSite) return true;
  if (options_.past != Past::kJustPromoted) return !survey_ && peer_notes_.has_all_answers();
  return (peer_notes_.has_tried_all() && (etcd_answer_ || !etcd_problem_.empty())) ||
         !rule_holds("ask-before-a-promoted-disk-serves");
}

bool Clearance::has_evidence() {
  if (options_.past == Past::kJustPromoted) return true;
  if (!etcd_answer_) return false;
  if (etcd_answer_ == Evidence::kHolds || options_.past == Past::kNeverNoted) return true;
  if (!rule_holds("silence-is-no-evidence")) return true;
  if (!hearing_) ask_standby();
  if (hearing_->is_in_favour()) return true;
  // All of a site's disks may be old together, so the standby is heard first if it can be.
  if (env_.clock.steady() - began_at_ < kPatienceWithStandby) return false;
  const bool do_peers_agree = !options_.peers.empty() && peer_notes_.has_all_answers() &&
                              (peer_notes_.has_any_note() || options_.is_newcomer());
  return do_peers_agree || take_operators_word();
}

// It counts once: a copy of the disk must not carry it.
bool Clearance::take_operators_word() {
  const auto names = env_.disk.list(options_.folder);
  if (!names || std::ranges::count(*names, kOperatorsWord) == 0) return false;
  return env_.disk.remove(options_.folder + "/" + kOperatorsWord) &&
         env_.disk.sync_folder(options_.folder);
}

void Clearance::decide() {
  if (has_ended_ || !has_evidence() || !has_heard_the_site()) return;
  std::ignore = take_operators_word();
  end();
  events_.on_cleared();
}

void Clearance::end() {
  has_ended_ = true;
  timer_->cancel();
  env_.loop.post(lifetime_.guard([this] {
    survey_.reset();
    hearing_.reset();
  }));
}

void Clearance::refuse(const std::string& who) {
  end();
  events_.on_lost(who);
}

void Clearance::end_in(const wire::Epoch& higher) {
  end();
  events_.on_higher_epoch(higher);
}

std::string Clearance::problem() const {
  if (!etcd_problem_.empty()) {
    return "waits for etcd to confirm that its disk is current: " + etcd_problem_;
  }
  if (!hearing_ || env_.clock.steady() - began_at_ < kPatienceWithStandby) return "";
  return fmt::format(
      "waits for the standby ({}) to confirm that its disk is new or current, as etcd does not "
      "know it. If you are sure that it is, make the file {}/{} on its node",
      fmt::join(options_.copies, ", "), options_.folder, kOperatorsWord);
}

}  // namespace tidemark::node
