#include "setup/reserve.h"

#include <algorithm>
#include <cerrno>

namespace tidemark::setup {
namespace {

constexpr std::uint64_t kLeastBytes = kMiB;
constexpr std::uint64_t kNeededBytes = 8 * kMiB;
constexpr std::uint64_t kWantedBytes = 16 * kMiB;  // The rest lets a full journal take writes.
constexpr std::uint64_t kShareForNeeded = 8;
constexpr std::uint64_t kShareForWanted = 32;
constexpr Nanos kRetryDelay = 2s;
constexpr Nanos kPromotionLength = 15s;

// Staging cannot have this space back, so a small disk gives only what a promotion needs.
std::uint64_t size_for(std::uint64_t free) {
  return std::max(std::clamp(free / kShareForNeeded, kLeastBytes, kNeededBytes),
                  std::min(free / kShareForWanted, kWantedBytes));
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

void Reserve::keep() {
  if (env_.clock.steady() >= lent_until_ && !std::exchange(is_kept_, true)) take();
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
  is_kept_ = is_missing_ = false;
  timer_->cancel();
  worker_.reset();
  if (!std::exchange(may_exist_, false)) return;
  const auto file = env_.disk.open(path_, env::OpenMode::kExisting);
  if (!file || (*file)->size().value_or(0) == 0) return;
  // ext4 lets others have the blocks only once that is committed.
  if ((*file)->resize(0)) std::ignore = (*file)->sync();
}

}  // namespace tidemark::setup
