#include "setup/reserve.h"

#include <algorithm>
#include <cerrno>
#include <filesystem>

#include "os/floor.h"

namespace tidemark::setup {
namespace {

constexpr std::uint64_t kLeastBytes = kMiB;
constexpr std::uint64_t kNeededBytes = 8 * kMiB;
constexpr std::uint64_t kWantedBytes = 16 * kMiB;  // The rest lets a full journal take writes.
constexpr std::uint64_t kShareForNeeded = 8;
constexpr std::uint64_t kShareForWanted = 32;
constexpr Nanos kRetryDelay = 2s;
constexpr Nanos kPromotionLength = 15s;
constexpr const char* kReserve = "/reserve";
constexpr const char* kRoomToGoBack = "/reserve-for-whole-image";

// Staging cannot have this space back, so a small disk gives only what a promotion needs.
std::uint64_t size_for(std::uint64_t free) {
  return std::max(std::clamp(free / kShareForNeeded, kLeastBytes, kNeededBytes),
                  std::min(free / kShareForWanted, kWantedBytes));
}

std::uint64_t floor_at(const std::string& folder) {
  std::error_code ignored;
  return os::floor_of(std::filesystem::space(folder, ignored).capacity);
}

// For going back to the kept cuts.
struct Room {
  std::uint64_t needed = 0;
  // A backlog's share is left free, as saving its old content is about to use it.
  std::uint64_t to_hold = 0;
};

Room room_for(const admin::proto::NodeStatus& status) {
  Room room;
  for (const admin::proto::ShardStatus& shard : status.shards()) {
    const admin::proto::Keeping& keeping = shard.keeping();
    if (keeping.changed_bytes() + keeping.unsaved_bytes() == 0) continue;
    const std::uint64_t fixed = keeping.extra_bytes();
    room.needed += fixed + keeping.unsaved_bytes();
    room.to_hold += fixed + std::min(keeping.unsaved_bytes(), shard.journal_capacity_bytes());
  }
  return room;
}

// Gives what is lacking. Nothing is written below the floor, which another program may take, so
// that is held too.
std::uint64_t fit_room_to_go_back(env::Disk& disk, const std::string& folder, Room room) {
  const auto file = disk.open(folder + kRoomToGoBack, room.to_hold == 0 ? env::OpenMode::kExisting
                                                                        : env::OpenMode::kCreate);
  if (room.needed == 0) {
    if (file) std::ignore = (*file)->resize(0);
    return 0;
  }
  std::error_code ignored;
  const std::uint64_t floor = floor_at(folder);
  if (file && room.to_hold != 0) {
    const std::uint64_t wanted = room.to_hold + floor;
    const std::uint64_t held = std::min((*file)->size().value_or(wanted), wanted);
    const std::uint64_t more = std::min(wanted - held, disk.free_bytes(folder).value_or(0));
    if (more != 0) std::ignore = (*file)->allocate({held, more});
  }
  std::uint64_t available = std::filesystem::space(folder, ignored).available;
  for (const char* name : {kReserve, kRoomToGoBack}) {
    const auto reserve = disk.open(folder + name, env::OpenMode::kExisting);
    if (reserve) available += (*reserve)->size().value_or(0);
  }
  return room.needed + floor - std::min(room.needed + floor, available);
}

}  // namespace

Reserve::Reserve(env::Env env, const std::string& data_dir)
    : env_(env),
      folder_(data_dir),
      path_(data_dir + kReserve),
      floor_(floor_at(data_dir)),
      timer_(env.loop.timer([this] { take(); })),
      worker_(env.loop.worker("reserve", env::Priority::kBackground)) {
  // On XFS even the node's socket needs room.
  if (env_.disk.free_bytes(folder_) == 0U) release();
}

void Reserve::keep(const admin::proto::NodeStatus& status) {
  Room room = room_for(status);
  if (env_.clock.steady() < lent_until_) {
    room.to_hold = 0;
  } else if (!std::exchange(is_kept_, true)) {
    take();
  }
  if ((room.needed == 0 && fitted_bytes_ == 0U) || std::exchange(is_fitting_, true)) return;
  fitted_bytes_ = room.needed;
  worker_->compute([this, room] { return fit_room_to_go_back(env_.disk, folder_, room); },
                   keeping_.guard([this](std::uint64_t lacking) {
                     is_fitting_ = false;
                     lacks_to_go_back_ = lacking;
                   }));
}

void Reserve::add_to_space_wanted(admin::proto::NodeStatus& status) const {
  for (admin::proto::ShardStatus& shard : *status.mutable_shards()) {
    if (shard.space_wanted_bytes() == 0) continue;
    return shard.set_space_wanted_bytes(shard.space_wanted_bytes() + floor_ + kWantedBytes);
  }
}

void Reserve::take() {
  may_exist_ = true;
  auto allocate = [this]() -> Result<bool> {
    TRY(env_.disk.make_folders(folder_));
    const auto file = env_.disk.open(path_, env::OpenMode::kCreate);
    TRY(file);
    TRY((*file)->allocate({0, kLeastBytes}));
    const std::uint64_t bytes = size_for(env_.disk.free_bytes(folder_).value_or(0));
    return (*file)->allocate({0, bytes}) && bytes == kWantedBytes;
  };
  worker_->compute(allocate, keeping_.guard([this](const Result<bool>& is_whole) {
    is_missing_ = !is_whole && is_whole.error().code == ENOSPC;
    if (!is_whole.value_or(false)) timer_->set(kRetryDelay);
  }));
}

void Reserve::lend(Callback<> done) {
  lent_until_ = env_.clock.steady() + kPromotionLength;
  is_kept_ = is_missing_ = is_fitting_ = false;
  fitted_bytes_.reset();
  timer_->cancel();
  keeping_.renew();
  if (!may_exist_ && lendings_ == 0) return done();
  ++lendings_;
  auto work = [this, is_needed = std::exchange(may_exist_, false)] {
    if (is_needed) release();
  };
  worker_->run(work, [this, done = std::move(done)]() mutable {
    --lendings_;
    done();
  });
}

// XFS frees the blocks of a removed file only later, so the file is cut short instead.
void Reserve::release() const {
  for (const std::string& path : {path_, folder_ + kRoomToGoBack}) {
    const auto file = env_.disk.open(path, env::OpenMode::kExisting);
    if (!file || (*file)->size().value_or(0) == 0) continue;
    // ext4 lets others have the blocks only once that is committed.
    if ((*file)->resize(0)) std::ignore = (*file)->sync();
  }
}

}  // namespace tidemark::setup
