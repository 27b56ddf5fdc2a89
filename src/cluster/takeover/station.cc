#include "takeover/station.h"

#include "base/rules.h"

namespace tidemark::takeover {
namespace {
constexpr Nanos kWordLasts = 30s;      // A shard that it releases may take a while to start.
constexpr Nanos kLeadersTurn = 500ms;  // To have a handover decided. Rivals would only slow it.
}  // namespace

Station::Station(env::Env env, cut::Cuts& cuts, bandwidth::Client& pacing, std::string node,
                 const std::string& data_dir, Group group, Callback<wire::Epoch> on_move)
    : env_(env),
      cuts_(cuts),
      pacing_(pacing),
      node_(std::move(node)),
      group_(std::move(group)),
      on_move_(std::move(on_move)),
      keeper_(
          env, node_, data_dir + "/tails", group_.site_nodes, group_.journal_bytes,
          {[this] { on_change(); }, [this](const std::string& shard,
                                           const mirror::ShardKey& key) { note_key(shard, key); }}),
      leader_(env, mirror::kTakeoverLeaderService, mirror::kChannel,
              {[this] { send_report(); }, [this](const env::Message&) { answer_probe(); }}) {
  report_.set_version(mirror::kVersion);
  report_.set_answers_probes(true);
  on_change();
}

void Station::take_operators_word() { trusted_until_ = env_.clock.steady() + kWordLasts; }

// The order is repeated, and slow calls must get to their end.
void Station::trust_etcd() {
  etcd_trusted_until_ = env_.clock.steady() + kWordLasts;
  if (!vouching_ || vouching_->has_ended())
    vouching_.emplace(env_, env_.clock.steady() + kWordLasts);
}

void Station::set_leader(const std::string& leader) {
  if (leader != node_) {
    takeover_leader_.reset();
  } else if (!takeover_leader_) {
    note_silences();
    takeover_leader_ = std::make_unique<TakeoverLeader>(
        env_, cuts_, pacing_, group_, report_, std::bind_front(&Station::note_owner, this));
  }
  leader_.aim_at(takeover_leader_ ? "" : leader);
}

void Station::set_group(Group group) {
  group_ = std::move(group);
  end_successions();
  keeper_.set_site_nodes(group_.site_nodes);
  if (takeover_leader_) takeover_leader_->on_group();
}

// Only an heir that has been decided writes its key.
void Station::note_owner(const std::string& shard, const mirror::ShardKey& shard_key) {
  const StandIn::Shard& configured = group_.shards.at(shard);
  const wire::Epoch& epoch = configured.terms.epoch;
  const wire::Owner& heir = mirror::owner_in(shard_key, group_.epoch);
  if (!wire::is_later(heir, wire::last_move(epoch, shard))) return;
  if (shard_key.state() != mirror::ShardKey::HANDING_OVER || !rule_holds("vote-on-a-handover")) {
    return spread(wire::with_move(epoch, shard, heir));
  }
  if (const auto last = successions_.find(shard); last != successions_.end()) {
    if (!last->second.has_ended() && wire::same(last->second.heir(), heir)) return;
    successions_.erase(last);
  }
  const mirror::proto::HeirTerms& named = shard_key.heir_terms();
  // Releases up to 0.2.1 named no third.
  const std::string& third = named.third().empty() ? configured.third_voter : named.third();
  successions_.try_emplace(shard, env_,
                           notes::Poll::Question{shard, epoch, {heir.node(), named.heir(), third}},
                           heir, takeover_leader_ ? 0ns : kLeadersTurn,
                           Succession::Events{std::bind_front(&Station::spread, this),
                                              [this] { return has_operators_word(); }});
}

void Station::spread(const wire::Epoch& later) {
  env_.loop.post(news_.guard([this, later] { on_move_(later); }));
}

void Station::end_successions() {
  std::erase_if(successions_, [this](const auto& entry) {
    const auto& [shard, succession] = entry;
    return !group_.shards.contains(shard) ||
           !wire::is_later(succession.heir(),
                           wire::last_move(group_.shards.at(shard).terms.epoch, shard));
  });
}

void Station::note_own_key(const std::string& shard, const mirror::ShardKey& shard_key) {
  note_key(shard, shard_key);
  if (const auto open = successions_.find(shard); open != successions_.end())
    open->second.contest();
}

void Station::set_present(const std::string& shard, bool is_present) {
  if (is_present ? present_.insert(shard).second : present_.erase(shard) > 0) on_change();
}

void Station::set_lost(const std::string& shard, bool is_lost) {
  is_lost ? void(lost_.insert(shard)) : void(lost_.erase(shard));
  keeper_.set_on_wrong_disk(!lost_.empty() && rule_holds("wrong-disk-keeps-no-tails"));
}

void Station::note_key(const std::string& shard, const mirror::ShardKey& shard_key) {
  if (!group_.shards.contains(shard)) return;
  note_owner(shard, shard_key);
  std::uint64_t& highest = (*report_.mutable_serials())[shard];
  if (shard_key.serial() <= highest) return;
  highest = shard_key.serial();
  on_change();
}

void Station::on_change() {
  const std::vector<std::uint64_t> orphans = keeper_.orphans();
  report_.mutable_orphans()->Assign(orphans.begin(), orphans.end());
  report_.mutable_present()->Assign(present_.begin(), present_.end());
  send_report();
  leader_timer_->set(0ns);
}

void Station::send_report() {
  note_silences();
  takeover_leader_ ? takeover_leader_->on_reports() : leader_.send(wire::pack(report_));
}

void Station::note_silences() {
  report_.clear_silent_for_ns();
  for (const mirror::TailKeeper::Silence& silence : keeper_.silences()) {
    (*report_.mutable_silent_for_ns())[silence.tail] = silence.lasted.count();
  }
}

void Station::answer_probe() {
  mirror::proto::Report answer;
  answer.set_version(mirror::kVersion);
  answer.set_is_answer(true);
  leader_.send(wire::pack(answer));
}

void Station::check_leader() {
  const Nanos limit = longest_silence(group_.move_after);
  if (!on_silent_leader_ || limit >= mirror::kChannel.silence_limit) return;
  for (const mirror::TailKeeper::Silence& silence : keeper_.silences()) {
    const auto shard = group_.shards.find(silence.shard);
    if (silence.has_hung_up || shard == group_.shards.end() ||
        shard->second.owner != leader_.node() || shard->second.local_copy.empty()) {
      continue;
    }
    silence.lasted >= limit ? on_silent_leader_() : leader_timer_->set(limit - silence.lasted);
  }
}

std::vector<AbsentShard> Station::absent_shards() const {
  if (!takeover_leader_) return {};
  std::vector<AbsentShard> shards = takeover_leader_->absent_shards();
  for (AbsentShard& shard : shards) {
    const auto open = successions_.find(shard.name);
    if (open == successions_.end() || open->second.has_ended()) continue;
    const std::string why = shard.awaits_confirm ? shard.obstacle : open->second.problem();
    if (!why.empty()) shard.handover = {.obstacle = why};
  }
  return shards;
}

}  // namespace tidemark::takeover
