#include "node/shard_disk.h"

#include "wire/record.h"

namespace tidemark::node {
namespace {
constexpr std::uint32_t kStateFormat = 1;
}

ShardDisk::ShardDisk(env::Env env, const config::Config& config, const config::Node& node,
                     const config::Shard& shard, Callback<> on_progress, Callback<Error> on_failure)
    : env_(env),
      config_(config),
      shard_(shard.name),
      options_{.folder = folder_of(node, shard.name),
               .owner = fmt::format("{}/{}/{}", config.group, node.site, shard.name)},
      on_progress_(std::move(on_progress)),
      on_failure_(std::move(on_failure)) {
  follow_config(node);
}

void ShardDisk::follow_config(const config::Node& node) {
  options_.journal_size = config_.journal_size;
  options_.volumes.clear();
  for (const config::Volume& volume : config_.shards.at(shard_).volumes) {
    const auto path = volume.paths.find(node.name);
    options_.volumes.push_back(
        {volume.name, volume.size, path == volume.paths.end() ? "" : path->second});
  }
  has_had_role_ = true;
}

bool ShardDisk::exists() const { return env_.disk.list(folder_).has_value(); }

void ShardDisk::close() {
  history_.reset();
  store_.reset();
  lifetime_.renew();
}

Status ShardDisk::open() {
  close();
  has_had_role_ = false;
  auto store = store::Store::open(env_, options_);
  TRY(store);
  state_.Clear();
  if (!(*store)->state().empty()) {
    if (!state_.ParseFromString((*store)->state())) return fail("its state cannot be parsed");
    TRY(wire::check_format("its state", state_.format(), kStateFormat));
  }
  state_.set_format(kStateFormat);
  store_ = std::move(*store);
  history_ = std::make_unique<history::Keeper>(env_, *store_, config_, shard_, folder_,
                                               [this]() -> const auto& { return state_.layout(); });
  store_->set_events({[this] { on_progress_(); },
                      [this](const Error& error) {
                        env_.loop.post(lifetime_.guard([this, error] { on_failure_(error); }));
                      }});
  return {};
}

Status ShardDisk::open_for_new_role() {
  if (!store_ || has_had_role_) TRY(open());
  has_had_role_ = true;
  return {};
}

void ShardDisk::save_state(Callback<> done) {
  store_->save_state(state_.SerializeAsString(), std::move(done));
}

std::string ShardDisk::backlog_folder(std::uint64_t epoch) const {
  return fmt::format("{}/backlog/epoch-{}", folder_, epoch);
}

Status ShardDisk::remove_backlogs() {
  TRY(env_.disk.remove(folder_ + "/backlog"));
  return env_.disk.sync_folder(folder_);
}

}  // namespace tidemark::node
