#include "node/provenance.h"

#include <algorithm>
#include <ranges>

#include "base/join.h"
#include "group/placement.h"
#include "node/folder_roll.h"
#include "node/shard_disk.h"
#include "notes/etcd_note.h"
#include "notes/notebook.h"
#include "site/stored_record.h"
#include "wire/warrant.h"

namespace tidemark::node {
namespace {

constexpr Nanos kPatience = 1s;
constexpr Nanos kRetryDelay = 500ms;
constexpr const char* kUnknownPromotion = "nobody who answers knows its promotion";
constexpr const char* kUnknownCut = "nobody who answers knows its committed cut";

bool is_same_promotion(wire::Epoch a, wire::Epoch b) {
  a.clear_heirs();
  b.clear_heirs();
  return a.number() > 1 && wire::has_same_terms(a, b);
}

auto rank(const wire::Epoch& epoch) { return std::pair(epoch.number(), epoch.ballot()); }

}  // namespace

Provenance::Provenance(env::Env env, const config::Config& config, const config::Node& self,
                       Question question, Callback<> done)
    : env_(env),
      config_(config),
      self_(self),
      question_(std::move(question)),
      done_(std::move(done)),
      ask_timer_(env.loop.timer([this] { ask(); })),
      end_timer_(env.loop.timer([this] { conclude(); })) {
  ask();
}

Status Provenance::read_shards() {
  auto all = read_every_stored_shard(env_.disk, self_);
  TRY(all);
  shards_ = std::move(*all);
  if (!question_.shard.empty())
    std::erase_if(shards_, [&](const auto& one) { return one.first != question_.shard; });
  record_.Clear();
  for (const auto& [name, shard] : shards_) wire::raise(record_, shard.state.record());
  return {};
}

void Provenance::ask() {
  findings_ = {};
  const auto files = env_.disk.list(self_.data_dir).value_or(std::vector<std::string>{});
  if (std::ranges::count(files, kTrustedFolder) > 0) return vouch();
  if (const Status read = read_shards(); !read) {
    findings_.objection = read.error().message;
    return end_timer_->set(0ns);
  }
  // A trial may share the authority.
  const bool may_be_a_trials = question_.doubt == Doubt::kStranger ||
                               question_.doubt == Doubt::kOlder ||
                               question_.doubt == Doubt::kUnlisted;
  if (shards_.empty() || (!may_be_a_trials && wire::check_warrant(env_.network, record_.epoch()))) {
    return vouch();
  }

  std::vector<std::pair<std::string, std::string>> questions;  // Of a node, about a shard.
  const std::string& source = record_.epoch().source_site();
  for (const auto& [name, shard] : config_.shards) {
    if (!shards_.contains(name) || !shard.home.contains(source)) continue;
    const group::Placement placement(config_, record_.epoch(), shard);
    std::vector<std::string> nodes = placement.peers();
    std::ranges::copy(placement.standby_copies(), std::back_inserter(nodes));
    nodes.push_back(placement.owner());
    for (const std::string& node : nodes) {
      if (node != self_.name && config_.nodes.contains(node)) questions.emplace_back(node, name);
    }
  }
  std::vector<std::string> others;
  std::ranges::remove_copy(std::views::keys(config_.nodes), std::back_inserter(others), self_.name);

  auto one_done = join(questions.size() + 3, [this](const Status&) { end_timer_->set(0ns); });
  end_timer_->set(3 * kPatience);
  for (const auto& [node, shard] : questions) ask_notebook(node, shard, one_done);
  ask_etcd(one_done);
  survey_.emplace(env_, others, wire::SiteRecord{});
  survey_->ask({}, kPatience, [this, one_done](const status::Answers& answers) {
    for (const auto& [node, status] : answers.nodes) {
      weigh_record(node, status.record(), config_.nodes.at(node).site == self_.site);
    }
    one_done();
  });
  const group::Lines::Patience patience{.in_all = kPatience, .stall_grace = 3 * kPatience};
  lines_.ask(others, {}, patience, round_.guard([this, one_done](const group::Replies& replies) {
    findings_.is_group_upgraded = group::latest_in(replies) != nullptr;
    one_done();
  }));
}

void Provenance::ask_etcd(Callback<> done) {
  auto one_done =
      join(shards_.size() + 2, [done = std::move(done)](const Status&) mutable { done(); });
  env_.etcd.get(FolderRoll::key_of(self_.name), round_.guard([this, one_done](const auto& roll) {
    if (question_.doubt == Doubt::kUnlisted) {
      const FolderRoll::Listing listing = FolderRoll::listing_in(roll, question_.folder_id);
      if (listing == FolderRoll::Listing::kListed) vouch();
      if (listing == FolderRoll::Listing::kLacking) question_.doubt = Doubt::kStranger;
    }
    one_done();
  }));
  site::read_record(env_.etcd, round_.guard([this, one_done](const auto& stored) {
    findings_.has_answer |= stored.has_value();
    if (stored && stored->exists()) weigh_record("etcd", stored->record, true);
    one_done();
  }));
  for (const std::string& shard : std::views::keys(shards_)) {
    const std::string key = notes::note_key_of(shard);
    env_.etcd.get(key, round_.guard([=, this](const Result<env::Entry>& entry) {
      const auto note =
          entry ? wire::unpack<mirror::proto::StoredNote>(entry->value) : std::nullopt;
      if (note) weigh_note("etcd", shard, note->epoch(), note->position());
      one_done();
    }));
  }
}

void Provenance::ask_notebook(const std::string& node, const std::string& shard, Callback<> done) {
  const proto::ShardState& state = shards_.at(shard).state;
  mirror::proto::ToNotebook question;
  question.set_version(notes::kNotebookVersion);
  question.set_shard(shard);
  question.set_epoch(state.record().epoch().number());
  if (state.served_epoch() == 0 && state.image().source_position().incarnation() != 0) {
    *question.mutable_sample() = state.image().source_position();
  }
  auto once = join(1, [done = std::move(done)](const Status&) mutable { done(); });
  auto on_answer = [=, this](const env::Message& message) {
    using mirror::proto::Testimony;
    const Testimony testimony = wire::unpack<Testimony>(message.head).value_or(Testimony{});
    for (const auto& note : testimony.notes()) {
      weigh_note(node, shard, note.epoch(), note.position());
    }
    if (testimony.holds_sample()) {
      vouch();
    } else if (testimony.has_holds_sample()) {
      findings_.objection = fmt::format("{} never wrote what it holds of shard {}", node, shard);
    }
    once();
  };
  channels_.push_back(env_.network.connect(node, notes::kNotebookService,
                                           {.silence_limit = kPatience},
                                           {on_answer, [once](const Error&) { once(); }}));
  channels_.back()->send(wire::pack(question));
}

void Provenance::weigh_record(const std::string& who, const wire::SiteRecord& theirs,
                              bool is_of_this_site) {
  const wire::CutName& cut = record_.committed();
  findings_.has_answer = true;
  auto is_known = [&](const wire::CutName& own) {
    return own.number() != 0 && own.term() == theirs.committed().term();
  };
  if (is_same_promotion(theirs.epoch(), record_.epoch()) || is_known(cut) ||
      (question_.doubt == Doubt::kUnlisted && is_known(record_.epoch().parent_cut()))) {
    return vouch();
  }
  if (rank(theirs.epoch()) > rank(record_.epoch())) {
    findings_.is_outdated = true;
  } else if (record_.epoch().number() > 1) {
    findings_.objection =
        fmt::format("it is in epoch {}, of a promotion of site {} that {} does not know",
                    record_.epoch().number(), record_.epoch().source_site(), who);
  } else if (is_of_this_site && theirs.committed().number() != 0 &&
             theirs.committed().number() < cut.number()) {
    findings_.objection =
        fmt::format("it holds cut {} as committed, which {} does not know", cut.number(), who);
  }
}

void Provenance::weigh_note(const std::string& who, const std::string& shard, std::uint64_t epoch,
                            const wire::Position& position) {
  if (position.incarnation() == 0 || position.lsn() == 0) return;
  const auto& [superblock, state] = shards_.at(shard);
  if (std::ranges::count(superblock.lineage().incarnations(), position.incarnation()) > 0 ||
      position.incarnation() == state.image().source_position().incarnation()) {
    return vouch();
  }
  // One that was judged lost serves and notes nothing, and must start to be restored.
  if (epoch != 0 && epoch == state.served_epoch() && state.lost().empty()) {
    findings_.objection = fmt::format("{} knows shard {} by writes that it lacks", who, shard);
  }
}

void Provenance::vouch() {
  findings_.is_vouched_for = true;
  end_timer_->set(0ns);
}

// A source's disk is judged before it serves, so only its promotion could do harm before that.
std::string Provenance::reason_to_hold_unlisted() const {
  if (wire::role_of(record_, self_.site) == wire::Role::kStandby &&
      record_.committed().number() != 0) {
    return kUnknownCut;
  }
  if (record_.epoch().number() == 1) return "";
  return findings_.objection.empty() ? kUnknownPromotion : findings_.objection;
}

std::string Provenance::reason_to_wait() const {
  const bool is_stranger = question_.doubt == Doubt::kStranger;
  const bool had_stamp = question_.doubt == Doubt::kLostItsStamp;
  if (findings_.is_vouched_for || (findings_.is_outdated && !is_stranger)) return "";
  if (question_.doubt == Doubt::kUnlisted) return reason_to_hold_unlisted();
  if (!findings_.objection.empty()) return findings_.objection;
  if (is_stranger) return "nobody who answers knows it";
  if (findings_.is_group_upgraded && question_.doubt == Doubt::kNeverStamped)
    return "nobody who answers knows its shards";
  // Those who would know it may only be slow, and an empty etcd may have forgotten it.
  if (!had_stamp && record_.epoch().number() > 1) return kUnknownPromotion;
  if (!had_stamp && record_.committed().number() != 0) return kUnknownCut;
  const bool is_first_standby =
      record_.epoch().number() == 1 && record_.epoch().source_site() != self_.site;
  return findings_.has_answer || is_first_standby ? "" : "neither etcd nor another node answers";
}

void Provenance::conclude() {
  round_.renew();
  survey_.reset();
  channels_.clear();
  const std::string reason = reason_to_wait();
  if (reason.empty()) return std::exchange(done_, {})();
  if (std::exchange(logged_, reason) != reason) {
    env_.log.error(
        "waits, as {4} {5} and may be another group's folder or an old "
        "copy: {1}. "
        "Give {2} its own folder, or an empty one. If you are sure of this one, make the file "
        "{0}/{3}",
        self_.data_dir, reason, self_.name, kTrustedFolder,
        question_.shard.empty() ? self_.data_dir : ShardDisk::folder_of(self_, question_.shard),
        question_.doubt == Doubt::kUnlisted ? "is not known to etcd, which is silent or empty,"
                                            : "has no sound stamp of this node");
  }
  ask_timer_->set(kRetryDelay);
}

}  // namespace tidemark::node
