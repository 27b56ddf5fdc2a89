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
constexpr const char* kRoomToGoBack = "/reserve-for-whole-image";

// Staging cannot have this space back, so a small disk gives only what a promotion needs.
std::uint64_t size_for(std::uint64_t free) {
  return std::max(std::clamp(free / kShareForNeeded, kLeastBytes, kNeededBytes),
                  std::min(free / kShareForWanted, kWantedBytes));
}

// Gives whether there is room for all. Nothing is written below the floor, which another program
// may take, so that is reserved too, in proportion.
Result<bool> fit_room_to_go_back(env::Disk& disk, const std::string& folder, std::uint64_t bytes) {
  const auto file = disk.open(folder + kRoomToGoBack,
                              bytes == 0 ? env::OpenMode::kExisting : env::OpenMode::kCreate);
  if (bytes == 0) {
    if (file) TRY((*file)->resize(0));
    return true;
  }
  TRY(file);
  const auto held = (*file)->size();
  TRY(held);
  std::error_code ignored;
  const std::uint64_t floor = os::floor_of(std::filesystem::space(folder, ignored).capacity);
  const std::uint64_t wanted = bytes + bytes / 16 + std::min(floor, 2 * bytes);
  const std::uint64_t more =
      std::min(wanted - std::min(wanted, *held), disk.free_bytes(folder).value_or(0));
  if (more != 0) std::ignore = (*file)->allocate({*held, more});
  if (bytes < kLeastBytes) return true;  // Small files are written below the floor too.
  const std::uint64_t available = std::filesystem::space(folder, ignored).available;
  return (*file)->size().value_or(0) + available >= bytes + floor;
}

}  // namespace

Reserve::Reserve(env::Env env, const std::string& data_dir)
    : env_(env),
      folder_(data_dir),
      path_(data_dir + "/reserve"),
      timer_(env.loop.timer([this] { take(); })) {
  // On XFS even the node's socket needs room.
  if (env_.disk.free_bytes(folder_) == 0U) release();
}

void Reserve::keep(std::uint64_t set_aside_bytes) {
  if (env_.clock.steady() < lent_until_) return;
  if (!std::exchange(is_kept_, true)) take();
  if ((set_aside_bytes == 0 && fitted_bytes_ == 0U) || std::exchange(is_fitting_, true)) return;
  fitted_bytes_ = set_aside_bytes;
  worker_->compute(
      [this, set_aside_bytes] { return fit_room_to_go_back(env_.disk, folder_, set_aside_bytes); },
      [this](const Result<bool>& has_room) {
        is_fitting_ = false;
        lacks_room_to_go_back_ = has_room ? !*has_room : has_room.error().code == ENOSPC;
      });
}

void Reserve::take() {
  may_exist_ = true;
  if (!worker_) worker_ = env_.loop.worker("reserve", env::Priority::kBackground);
  auto allocate = [this]() -> Result<bool> {
    TRY(env_.disk.make_folders(folder_));
    const auto file = env_.disk.open(path_, env::OpenMode::kCreate);
    TRY(file);
    TRY((*file)->allocate({0, kLeastBytes}));
    const std::uint64_t bytes = size_for(env_.disk.free_bytes(folder_).value_or(0));
    return (*file)->allocate({0, bytes}) && bytes == kWantedBytes;
  };
  worker_->compute(allocate, [this](const Result<bool>& is_whole) {
    is_missing_ = !is_whole && is_whole.error().code == ENOSPC;
    if (!is_whole.value_or(false)) timer_->set(kRetryDelay);
  });
}

void Reserve::lend() {
  lent_until_ = env_.clock.steady() + kPromotionLength;
  release();
}

// XFS frees the blocks of a removed file only later, so the file is cut short instead.
void Reserve::release() {
  is_kept_ = is_missing_ = is_fitting_ = lacks_room_to_go_back_ = false;
  timer_->cancel();
  worker_.reset();
  if (!std::exchange(may_exist_, false)) return;
  for (const std::string& path : {path_, folder_ + kRoomToGoBack}) {
    const auto file = env_.disk.open(path, env::OpenMode::kExisting);
    if (!file || (*file)->size().value_or(0) == 0) continue;
    // ext4 lets others have the blocks only once that is committed.
    if ((*file)->resize(0)) std::ignore = (*file)->sync();
  }
}

}  // namespace tidemark::setup
