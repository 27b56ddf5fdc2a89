#include "node/renaming.h"

#include "base/rules.h"
#include "group/placement.h"
#include "wire/owners.h"

namespace tidemark::node {
namespace {

constexpr Nanos kAskInterval = 100ms;

std::uint64_t number_in(const auto& numbers, const std::string& shard) {
  const auto found = numbers.find(shard);
  return found == numbers.end() ? 0 : found->second;
}

std::set<std::string> awaited_owners(const Copy& copy, const proto::Renaming& renaming,
                                     const auto& partners) {
  std::set<std::string> owners;
  for (const std::string& partner : renaming.awaited()) {
    if (!partners.contains(partner)) continue;
    const config::Shard& shard = copy.config.shards.at(partner);
    owners.insert(group::Placement(copy.config, copy.record.epoch(), shard).owner());
  }
  return owners;
}

std::set<std::string> nodes_in(const status::Answers& answers) {
  std::set<std::string> nodes;
  for (const auto& [node, answer] : answers.nodes) nodes.insert(node);
  for (const auto& [node, reason] : answers.silent) nodes.insert(node);
  return nodes;
}

}  // namespace

Renaming::Renaming(Copy& copy)
    : copy_(copy), timer_(copy.env.loop.timer([this] {
        survey_->ask({}, 1s, std::bind_front(&Renaming::on_answers, this));
      })) {}

const proto::Renaming& Renaming::stored() const {
  const proto::Renaming& last = copy_.disk.state().renaming();
  return last.epoch() == copy_.epoch() ? last : proto::Renaming::default_instance();
}

bool Renaming::awaits(const std::string& partner) const {
  return std::ranges::count(stored().awaited(), partner) > 0;
}

void Renaming::find_partners() {
  std::map<std::string_view, std::set<std::string>> own;  // By database.
  for (const config::Volume& volume : copy_.shard.volumes) own[volume.database].insert(volume.name);
  shared_with_.clear();
  for (const auto& [name, shard] : copy_.config.shards) {
    if (name == copy_.shard.name) continue;
    for (const config::Volume& volume : shard.volumes) {
      const auto shared = own.find(volume.database);
      if (shared != own.end()) shared_with_[name].merge(std::set(shared->second));
    }
  }
}

std::optional<std::set<std::string>> Renaming::follow() {
  const auto& moves = copy_.record.epoch().moves();
  if (moves.empty() || !rule_holds("rename-a-moved-database-everywhere")) return std::nullopt;
  find_partners();
  proto::Renaming next = stored();
  std::optional<std::set<std::string>> volumes;
  for (const auto& [shard, owner] : moves) {
    if (owner.number() <= number_in(next.owners(), shard)) continue;
    (*next.mutable_owners())[shard] = owner.number();
    if (!volumes) volumes.emplace();
    if (shared_with_.contains(shard)) volumes->merge(std::set(shared_with_.at(shard)));
    if (shard != copy_.shard.name) continue;
    next.clear_awaited();
    for (const auto& [partner, shared] : shared_with_) next.add_awaited(partner);
  }
  if (volumes) {
    next.set_epoch(copy_.epoch());
    *copy_.disk.state().mutable_renaming() = std::move(next);
    unstored_.insert(volumes->begin(), volumes->end());
    ++stores_under_way_;
  }
  // At a promoted site the record changes with each commit, and a new survey may take longer.
  volumes || !survey_ ? ask_partners() : survey_->learn(copy_.record);
  return volumes;
}

void Renaming::on_stored() {
  if (--stores_under_way_ == 0) unstored_.clear();
}

void Renaming::cancel() {
  timer_->cancel();
  survey_.reset();
}

void Renaming::ask_partners() {
  cancel();
  const std::set<std::string> owners = awaited_owners(copy_, stored(), shared_with_);
  if (owners.empty()) return;
  survey_.emplace(copy_.env, std::vector(owners.begin(), owners.end()), copy_.record);
  timer_->set(0ns);
}

void Renaming::on_answers(const status::Answers& answers) {
  const std::uint64_t number = wire::owner_number(copy_.record.epoch(), copy_.shard.name);
  std::set<std::string> awaited(stored().awaited().begin(), stored().awaited().end());
  for (const auto& [node, answer] : answers.nodes) {
    if (answer.record().epoch().number() != copy_.epoch()) continue;
    for (const admin::proto::ShardStatus& shard : answer.shards()) {
      if (number_in(shard.renamed_for(), copy_.shard.name) >= number) awaited.erase(shard.name());
    }
  }
  if (std::ssize(awaited) == stored().awaited_size()) {
    // A reload may have changed whom to ask.
    const bool is_aimed = nodes_in(answers) == awaited_owners(copy_, stored(), shared_with_);
    return is_aimed ? timer_->set(kAskInterval) : ask_partners();
  }
  copy_.disk.state().mutable_renaming()->mutable_awaited()->Assign(awaited.begin(), awaited.end());
  copy_.disk.save_state([] {});
  ask_partners();
}

std::string Renaming::why_refused(const std::string& volume) const {
  if (unstored_.contains(volume)) return "is being renamed, as its database has moved";
  for (const auto& [partner, shared] : shared_with_) {
    if (!shared.contains(volume) || !awaits(partner)) continue;
    return fmt::format("has moved, and waits for the rest of its database, in shard {}", partner);
  }
  return "";
}

void Renaming::describe(admin::proto::ShardStatus& status) const {
  for (const auto& [partner, shared] : shared_with_) {
    if (awaits(partner)) status.add_awaited_shards(partner);
    const std::uint64_t number = number_in(stored().owners(), partner);
    if (number != 0 && stores_under_way_ == 0) (*status.mutable_renamed_for())[partner] = number;
  }
}

}  // namespace tidemark::node
