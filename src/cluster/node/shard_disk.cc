#include "node/shard_disk.h"

#include <cerrno>
#include <filesystem>

#include "env/presence.h"
#include "group/edition.h"
#include "history/findings.h"
#include "node/found_data.h"
#include "node/layouts.h"
#include "node/older_rollbacks.h"
#include "restore/protocol.h"
#include "restore/waiting_room.h"
#include "store/stamp.h"
#include "store/superblock.h"
#include "wire/record.h"

namespace tidemark::node {
namespace {

constexpr std::uint32_t kStateFormat = 2;  // Releases up to 0.2.1 wrote the first.

bool has_ended(const proto::Rebuild& rebuild, const store::Store& store) {
  return rebuild.has_end() && std::min(store.imaged(), store.applied()) >= Lsn{rebuild.end()};
}

std::string data_dir_of(const store::Options& options) {
  return std::filesystem::path(options.folder).parent_path().parent_path();
}

std::string backlog_folder_in(const std::string& folder, std::uint64_t epoch) {
  return fmt::format("{}/backlog/epoch-{}", folder, epoch);
}

Result<store::pb::Superblock> peek_superblock(env::Disk& disk, const store::Options& options) {
  const std::string path = options.folder + "/superblock";
  const auto file = disk.open(path, env::OpenMode::kExisting);
  TRY(file);
  return store::SuperblockFile(*file, path).peek();
}

// Only a group that replicates has a config of its own.
Result<bool> shows_replication(env::Disk& disk, const store::Options& options) {
  const auto backlog = disk.list(backlog_folder_in(options.folder, 1));
  if (backlog || group::load_edition(disk, data_dir_of(options))) return true;
  if (backlog.error().code != ENOENT) TRY(backlog);
  return false;
}

// Before the store opens, which notes each volume's size for good.
Status check_new_sizes(env::Disk& disk, const store::Options& options) {
  if (std::ranges::all_of(options.volumes, &std::string::empty, &store::VolumeSpec::path))
    return {};
  const auto known = peek_superblock(disk, options).value_or(store::pb::Superblock{});
  for (const store::VolumeSpec& volume : options.volumes) {
    if (std::ranges::count(known.volumes(), volume.name, &store::pb::Volume::name) > 0) continue;
    TRY(check_may_be_larger(disk, data_dir_of(options), volume));
  }
  return {};
}

}  // namespace

struct ShardDisk::Opened {
  store::Store::Recovered recovered;
  proto::ShardState state;
  history::Findings history;
  std::set<std::string> occupied;
  Result<bool> was_replicated;
};

ShardDisk::ShardDisk(env::Env env, const config::Config& config, const config::Node& node,
                     const config::Shard& shard, Callback<> on_progress, Callback<Error> on_failure,
                     std::function<repair::Standing()> standing, history::HistoryServices& keepers)
    : env_(env),
      config_(config),
      node_(node.name),
      shard_(shard.name),
      options_{.folder = folder_of(node, shard.name),
               .owner = fmt::format("{}/{}/{}", config.group, node.site, shard.name)},
      on_progress_(std::move(on_progress)),
      on_failure_(std::move(on_failure)),
      standing_(std::move(standing)),
      keepers_(keepers) {
  follow_config(node);
}

void ShardDisk::follow_config(const config::Node& node) {
  options_.journal_size = config_.journal_size;
  options_.volumes.clear();
  for (const config::Volume& volume : config_.shards.at(shard_).volumes) {
    const auto path = volume.paths.find(node.name);
    options_.volumes.push_back(
        {volume.name, volume.size, path == volume.paths.end() ? "" : path->second, volume.born});
  }
  has_had_role_ = true;
}

// If the disk does not say, opening it reports why.
bool ShardDisk::exists() const { return env::has_folder(env_.disk, folder_).value_or(true); }

env::Env ShardDisk::store_env() {
  return {env_.clock, *workers_, env_.disk, env_.network, env_.etcd, env_.log};
}

Result<ShardDisk::Opened> ShardDisk::open_files(env::Env env, const store::Options& options,
                                                bool replicates) {
  TRY(check_new_sizes(env.disk, options));
  TRY(store::claim(env.disk, options.folder));
  auto recovered = store::Store::recover(env, options);
  TRY(recovered);
  Opened opened{std::move(*recovered)};
  const auto superblock = peek_superblock(env.disk, options);
  TRY(superblock);
  proto::ShardState& state = opened.state;
  if (!superblock->state().empty()) {
    if (!state.ParseFromString(superblock->state())) return fail("its state cannot be parsed");
    TRY(wire::check_stored_format("its state", state.format(), kStateFormat));
  }
  auto findings = history::read_folder(env.disk, options.folder, *superblock,
                                       is_a_cut(state.image()) ? state.kept() : ship::KeptCuts{});
  TRY(findings);
  opened.history = std::move(*findings);
  opened.was_replicated = replicates ? true : shows_replication(env.disk, options);
  for (const store::VolumeSpec& volume : options.volumes) {
    if (!volume.path.empty() && store::holds_data(env.disk, volume.path)) {
      opened.occupied.insert(volume.name);
    }
  }
  return opened;
}

Status ShardDisk::open_now() {
  has_had_role_ = false;
  workers_.emplace(env_.loop);
  return adopt(open_files(store_env(), options_, config_.replicate));
}

void ShardDisk::open(Job meanwhile, Callback<Status> done) {
  is_opening_ = true;
  lifetime_.renew();
  backlog_.reset();
  if (!store_) return recover(std::move(meanwhile), std::move(done));
  store_->set_events({});
  auto close = [this, meanwhile = std::move(meanwhile), done = std::move(done)]() mutable {
    errands_.reset();
    drill_notes_ = history_->drill_notes();
    history_.reset();
    mender_.reset();
    store_.reset();
    recover(std::move(meanwhile), std::move(done));
  };
  workers_->halt(
      [this, close = std::move(close)]() mutable { loose_.after_stragglers(std::move(close)); });
}

void ShardDisk::recover(Job meanwhile, Callback<Status> done) {
  has_had_role_ = false;
  workers_.emplace(env_.loop);
  opener_ = env_.loop.worker("open", env::Priority::kBackground);
  opener_->compute(
      [env = store_env(), options = options_, replicates = config_.replicate,
       meanwhile = std::move(meanwhile)]() -> Result<Opened> {
        if (meanwhile) TRY(meanwhile());
        return open_files(env, options, replicates);
      },
      [this, done = std::move(done)](Result<Opened> opened) mutable {
        opener_.reset();
        is_opening_ = false;
        const Status adopted = adopt(std::move(opened));
        has_had_role_&& adopted ? open({}, std::move(done)) : done(adopted);  // A new config.
      });
}

Status ShardDisk::adopt(Result<Opened> opened) {
  TRY(opened);
  auto store = opened->recovered();
  occupied_ = std::move(opened->occupied);
  was_replicated_ = opened->was_replicated;
  state_ = std::move(opened->state);
  is_of_an_earlier_release_ = state_.has_record() && state_.format() < kStateFormat;
  if (state_.format() < kStateFormat) {
    move_rollbacks_into_layout(state_);
    doubt_withheld_volumes(state_);
  }
  state_.set_format(kStateFormat);
  store_ = std::move(store);
  // Whoever finds the disk current, or is told to overwrite it, releases them.
  if (state_.served_epoch() != 0 || (state_.has_record() && !has_been_in_step_)) {
    store_->hold_adopted_files();
  }
  mender_ = std::make_unique<repair::Mender>(
      repair::Copy{store_env(), *store_, config_, node_, shard_, folder_, standing_});
  history_ = std::make_unique<history::HistoryService>(
      store_env(), *store_, config_, node_, shard_, folder_,
      [this]() -> const auto& { return state_.layout(); },
      std::bind_front(&ShardDisk::has_other_file, this), keepers_);
  history_->drill_notes() = drill_notes_;
  history_->set_trust_teller([this](history::proto::State& state) { mender_->describe(state); });
  if (Status loaded = history_->load(std::move(opened->history)); !loaded) {
    history_.reset();
    mender_.reset();
    store_.reset();
    return loaded;
  }
  store_->set_events({[this] { on_progress_(); },
                      [this](const Error& error) {
                        env_.loop.post(lifetime_.guard([this, error] { on_failure_(error); }));
                      }});
  watch_fork();
  watch_rebuilds();
  return {};
}

void ShardDisk::note_in_step() {
  has_been_in_step_ = true;
  store_->release_adopted_files();
}

void ShardDisk::watch_fork() {
  set_aside_.reset();
  if (state_.fork().has_end() && store_->imaged() >= Lsn{state_.fork().end()}) state_.clear_fork();
  const proto::Fork& fork = state_.fork();
  if (fork.salvaged_epoch() == 0) return;
  set_aside_ = std::make_shared<rejoin::SetAside>(
      env_.disk, rejoin::SetAside::folder_of(folder_, fork.salvaged_epoch()), *store_,
      fork.layout(), state_.layout());
  if (fork.has_end()) set_aside_->end_at(Lsn{fork.end()});
  // A replay of the shard's own writes would show it what they overwrote.
  store_->add_observer(set_aside_, std::max(store_->imaged(), Lsn{fork.begin()}));
}

// The judgement that the disk is lost may be wrong, and the disk may have writes of its own.
void ShardDisk::watch_rebuilds() {
  if (has_ended(state_.rebuild(), *store_)) state_.clear_rebuild();
  if (has_ended(state_.unpromoted(), *store_)) state_.clear_unpromoted();
  if (Lsn{state_.rebuild().begin()} > store_->head()) {
    state_.mutable_rebuild()->set_begin(std::to_underlying(store_->head()));
    save_state([] {});
  }
  if (state_.has_rebuild()) watch(state_.rebuild());
  unpromoted_ = state_.has_unpromoted() ? watch(state_.unpromoted()) : nullptr;
}

std::shared_ptr<rejoin::SetAside> ShardDisk::watch(const proto::Rebuild& rebuild) {
  const ship::proto::Layout all = first_layout(config_.shards.at(shard_));
  auto set_aside = std::make_shared<rejoin::SetAside>(env_.disk, folder_ + "/" + rebuild.folder(),
                                                      *store_, all, all);
  if (rebuild.has_end()) set_aside->end_at(Lsn{rebuild.end()});
  // A power cut may have taken the journal back to before it began.
  store_->add_observer(set_aside,
                       std::clamp(Lsn{rebuild.begin()}, store_->imaged(), store_->head()));
  return set_aside;
}

void ShardDisk::keep_unpromoted(std::uint64_t epoch, Lsn lsn) {
  keep_in(fmt::format("salvage/epoch-{}-unpromoted", epoch), lsn);
}

void ShardDisk::keep_writes_of_lost_disk() { keep_in(lost_disk_folder(), store_->head()); }

std::string ShardDisk::lost_disk_folder() const {
  return fmt::format("salvage/lost-disk-{}", env_.clock.wall() / 1ms);
}

void ShardDisk::keep_in(const std::string& folder, Lsn lsn) {
  proto::Rebuild& kept = *state_.mutable_unpromoted();
  if (unpromoted_ && !has_ended(kept, *store_)) {
    kept.clear_end();
    return unpromoted_->end_at(Lsn{UINT64_MAX});
  }
  kept.Clear();
  kept.set_begin(std::to_underlying(lsn));
  kept.set_folder(folder);
  unpromoted_ = watch(kept);
}

bool ShardDisk::is_half_rebuilt() const {
  return state_.has_rebuild() && !state_.rebuild().has_end();
}

void ShardDisk::begin_rebuild() {
  store_->doubt_adopted_files();
  if (is_half_rebuilt()) return;
  proto::Rebuild& rebuild = *state_.mutable_rebuild();
  rebuild.Clear();
  rebuild.set_begin(std::to_underlying(store_->head()));
  rebuild.set_folder(lost_disk_folder());
  rebuild.mutable_occupied()->Assign(occupied_.begin(), occupied_.end());
}

void ShardDisk::abandon_rebuild() {
  if (is_half_rebuilt()) state_.mutable_rebuild()->set_end(std::to_underlying(store_->head()));
}

ShardDisk::Keep ShardDisk::keep_for_carry_back() {
  auto files = std::make_shared<rejoin::SetAside>(
      env_.disk, rejoin::SetAside::folder_of(folder_, state_.served_epoch()) + "-carried-over",
      *store_, state_.layout(), state_.layout());
  return [this, files](std::vector<Extent> extents, Callback<Status> done) {
    const auto kept = std::make_shared<Status>();
    store_->run_at(
        std::max(store_->scheduled(), Lsn{state_.epoch_begin()}),
        [&disk = env_.disk, folder = folder_, files, extents = std::move(extents),
         kept](store::Image& image) {
          *kept = disk.free_bytes(folder).value_or(UINT64_MAX) < restore::kSpareBytes
                      ? fail("its disk has no room to set aside what the carry-back replaces")
                      : files->keep(image, extents);
        },
        [kept, done = std::move(done)]() mutable { done(*kept); });
  };
}

bool ShardDisk::has_other_file(const ship::proto::Volume& volume) const {
  const std::uint64_t reborn_as = store_->reborn_as(volume_id(volume.name()));
  if (reborn_as <= volume.born()) return false;
  // While its config has that birth, the group may yet take it.
  const auto spec = std::ranges::find(options_.volumes, volume.name(), &store::VolumeSpec::name);
  return needs_refill(volume) || spec == options_.volumes.end() || spec->born >= reborn_as;
}

void ShardDisk::begin_refill() {
  state_.clear_refilling();
  for (const store::VolumeSpec& volume : options_.volumes) {
    const std::uint64_t reborn_as = store_->reborn_as(volume_id(volume.name));
    if (reborn_as != 0) (*state_.mutable_refilling())[volume.name] = reborn_as;
  }
}

bool ShardDisk::needs_refill(const ship::proto::Volume& volume) const {
  const std::uint64_t reborn_as = store_->reborn_as(volume_id(volume.name()));
  const auto refilled = state_.refilled().find(volume.name());
  return reborn_as > volume.born() &&
         (refilled == state_.refilled().end() || refilled->second != reborn_as);
}

void ShardDisk::end_refill() {
  for (const auto& [name, reborn_as] : state_.refilling()) {
    // One that the layout lacks can come only by a first copy.
    const ship::proto::Volume* volume = ship::find_volume(state_.layout(), name);
    if (volume == nullptr || volume->born() < reborn_as) {
      (*state_.mutable_refilled())[name] = reborn_as;
    }
  }
  state_.clear_refilling();
}

void ShardDisk::end_fork(Lsn lsn) {
  state_.clear_diverged_epoch();
  if (unpromoted_ && !state_.unpromoted().has_end()) {
    state_.mutable_unpromoted()->set_end(std::to_underlying(lsn));
    unpromoted_->end_at(lsn);
  }
  if (!state_.has_fork() || state_.fork().has_end()) return;
  state_.mutable_fork()->set_end(std::to_underlying(lsn));
  if (set_aside_) set_aside_->end_at(lsn);
}

void ShardDisk::save_state(Callback<> done) {
  store_->save_state(state_.SerializeAsString(), lifetime_.guard(std::move(done)));
}

void ShardDisk::run(Job job, Callback<Status> done) {
  auto begin = [this, job = std::move(job), done = std::move(done)]() mutable {
    if (!errands_) errands_ = workers_->worker("folders", env::Priority::kBackground);
    errands_->compute(std::move(job), lifetime_.guard(std::move(done)));
  };
  loose_.after_stragglers(lifetime_.guard(std::move(begin)));
}

void ShardDisk::read_backlog(backlog::Wanted wanted, Callback<Status> done) {
  const auto found = std::make_shared<std::optional<backlog::Folder>>();
  auto read = [&disk = env_.disk, wanted = std::move(wanted), found]() -> Status {
    auto folder = backlog::open_folder(disk, wanted);
    TRY(folder);
    *found = std::move(*folder);
    return {};
  };
  run(read, [this, found, done = std::move(done)](const Status& status) mutable {
    backlog_ = std::move(*found);
    done(status);
  });
}

std::optional<backlog::Folder> ShardDisk::take_backlog(const backlog::Wanted& wanted) {
  if (backlog_ && !backlog_->suits(wanted)) backlog_.reset();
  return std::exchange(backlog_, std::nullopt);
}

std::string ShardDisk::backlog_folder(std::uint64_t epoch) const {
  return backlog_folder_in(folder_, epoch);
}

ShardDisk::Job ShardDisk::backlog_removal() const {
  return [&disk = env_.disk, folder = folder_]() -> Status {
    TRY(disk.remove(folder + "/backlog"));
    TRY(disk.remove(restore::WaitingRoom::folder_of(folder)));
    return disk.sync_folder(folder);
  };
}

}  // namespace tidemark::node
