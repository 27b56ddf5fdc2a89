#include "takeover/station.h"

#include "base/rules.h"

namespace tidemark::takeover {
namespace {
constexpr Nanos kWordLasts = 30s;  // A shard that it releases may take a while to start.
}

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
  const bool leads = std::exchange(takeover_leader_, nullptr) != nullptr;
  group_ = std::move(group);
  keeper_.set_site_nodes(group_.site_nodes);
  if (leads) set_leader(node_);
}

void Station::set_owners(Group group) {
  group_ = std::move(group);
  if (takeover_leader_) takeover_leader_->on_owners();
}

void Station::note_owner(const std::string& shard, const mirror::ShardKey& shard_key) {
  const wire::Epoch& epoch = group_.shards.at(shard).terms.epoch;
  if (!wire::is_later(mirror::owner_in(shard_key, group_.epoch), wire::last_move(epoch, shard)))
    return;
  env_.loop.post(news_.guard(
      [this, news = wire::with_move(epoch, shard, shard_key.owner())] { on_move_(news); }));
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
  return takeover_leader_ ? takeover_leader_->absent_shards() : std::vector<AbsentShard>{};
}

}  // namespace tidemark::takeover
