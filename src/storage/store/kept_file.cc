#include "store/kept_file.h"

#include <cerrno>
#include <filesystem>

#include "env/latched_file.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kStepBytes = 1 * kMiB;
constexpr const char* kCopySuffix = ".copying";
constexpr const char* kStrangerSuffix = ".set-aside";

}  // namespace

Result<std::shared_ptr<KeptFile>> KeptFile::open(env::Disk& disk, const std::string& path,
                                                 env::OpenMode mode, Owner owner) {
  auto file = open_latched(disk, path, mode);
  TRY(file);
  return std::make_shared<KeptFile>(disk, path, std::move(*file), owner);
}

Result<bool> KeptFile::keep_up() {
  const env::Standing standing = file_.load()->standing();
  const std::scoped_lock lock(mutex_);
  if (standing == env::Standing::kInPlace) {
    if (std::exchange(copy_, nullptr)) TRY(disk_.remove(path_ + kCopySuffix));
    return false;
  }
  if (standing == env::Standing::kMoved && owner_ == Owner::kOperator) {
    return fail("it was moved, and is still in use; make its path lead to it before a restart");
  }
  Result<bool> has_more = true;
  if (copy_) {
    has_more = copy_more();
  } else if (const Status begun = begin_copy(); !begun) {
    has_more = std::unexpected(begun.error());
  }
  if (has_more) return has_more;
  copy_.reset();
  std::ignore = disk_.remove(path_ + kCopySuffix);
  return fail("it was deleted or replaced, and cannot be put back: {}", has_more.error().message);
}

Status KeptFile::begin_copy() {
  const std::filesystem::path folder = std::filesystem::path(path_).parent_path();
  if (owner_ == Owner::kStore && disk_.list(folder.parent_path())) TRY(disk_.make_folders(folder));
  TRY(disk_.remove(path_ + kCopySuffix));
  auto copy = disk_.open(path_ + kCopySuffix, env::OpenMode::kCreate);
  TRY(copy);
  const auto bytes = size();
  TRY(bytes);
  TRY((*copy)->resize(*bytes));
  copy_ = std::move(*copy);
  copied_ = 0;
  return {};
}

Result<bool> KeptFile::copy_more() {
  const auto data = next_data(copied_);
  TRY(data);
  if (!*data) {
    TRY(take_copy());
    return false;
  }
  Bytes piece(std::min((*data)->length, kStepBytes), '\0');
  TRY(read((*data)->offset, piece));
  TRY(copy_->write((*data)->offset, piece));
  copy_->start_writeback();
  copied_ = (*data)->offset + piece.size();
  return true;
}

Status KeptFile::take_copy() {
  TRY(copy_->sync());
  TRY(sync());  // What was copied is right only if no write was lost.
  const Status set_aside = disk_.rename(path_, path_ + kStrangerSuffix);
  if (!set_aside && set_aside.error().code != ENOENT) return set_aside;
  TRY(disk_.rename(path_ + kCopySuffix, path_));
  auto file = open_latched(disk_, path_, env::OpenMode::kExisting);
  TRY(file);
  TRY(disk_.sync_folder(std::filesystem::path(path_).parent_path()));
  file_ = std::move(*file);
  copy_.reset();
  return {};
}

}  // namespace tidemark::store
