#include "history/recorder.h"

#include <cerrno>

#include "base/rules.h"

namespace tidemark::history {

Status remove_mark(env::Disk& disk, const std::string& folder) {
  TRY(disk.remove(folder + "/" + kMarkName));
  const Status synced = disk.sync_folder(folder);
  return synced || synced.error().code == ENOENT ? Status{} : synced;
}

Recorder::Recorder(env::Disk& disk, std::string folder, std::uint64_t max_layer_bytes,
                   std::optional<Layer> newest)
    : disk_(disk),
      folder_(std::move(folder)),
      max_layer_bytes_(max_layer_bytes),
      layer_(std::move(newest)),
      layer_bytes_(layer_ ? layer_->length() : 0) {}

Status Recorder::health() const {
  if (has_failed_) return std::unexpected(*failure_);
  if (is_abandoned_) return fail("the history has ended");
  return {};
}

// Fails, and so makes the applier wait, only while even the mark cannot be removed.
Status Recorder::give_up_on_error(const Status& status) {
  if (!status && !has_failed_) {
    failure_ = status.error();
    has_failed_ = true;
  }
  if (layer_) layer_bytes_ = layer_->length();
  if (status || !layer_) return {};
  if (!is_abandoned_ && rule_holds("unmark-a-broken-history")) TRY(remove_mark(disk_, folder_));
  layer_.reset();
  return {};
}

Status Recorder::on_layer(absl::FunctionRef<Status()> write) {
  if (!layer_) return {};
  if (!health()) return give_up_on_error(health());
  Status written = is_torn_ ? layer_->drop_unsynced() : Status{};
  if (written) written = write();
  is_torn_ = false;
  if (written || !is_pledged_) return give_up_on_error(written);
  saved_ = {};
  is_torn_ = !layer_->drop_unsynced();
  return written;
}

Status Recorder::before_apply(store::Image& image, std::span<const store::Record> records) {
  return on_layer([&] { return save(image, records); });
}

Status Recorder::before_checkpoint(Lsn lsn) {
  return on_layer([&] { return layer_->seal(lsn); });
}

Status Recorder::save(store::Image& image, std::span<const store::Record> records) {
  std::uint64_t bytes = layer_->length();
  auto add = [&](const Extent& piece, ByteView data) -> Status {
    TRY(health());
    bytes += data.size();
    if (bytes > max_layer_bytes_ && !is_pledged_) {
      return fail("one step of it is larger than history.size");
    }
    return layer_->add(piece, data);
  };
  TRY(read_unsaved(image, records, saved_, add));
  return rule_holds("sync-history-before-applying") ? layer_->sync() : Status{};
}

Result<std::optional<std::uint64_t>> Recorder::begin_layer(proto::LayerHeader header) {
  if (is_pledged_) return std::nullopt;
  const std::uint64_t previous_bytes = layer_bytes_;
  TRY(give_up_on_error(start_layer(std::move(header))));
  TRY(health());
  return previous_bytes;
}

Status Recorder::start_layer(proto::LayerHeader header) {
  TRY(health());
  const bool is_first = !layer_;
  if (is_first) {
    TRY(disk_.remove(folder_));
    TRY(disk_.make_folders(folder_));
  } else {
    if (std::exchange(is_torn_, false)) TRY(layer_->drop_unsynced());
    TRY(layer_->seal(Lsn{header.lsn()}));
    header.set_previous(layer_->header().point().cut().number());
  }
  auto layer = Layer::create(disk_, folder_, std::move(header));
  TRY(layer);
  layer_ = std::move(*layer);
  saved_ = {};
  if (!is_first) return {};
  TRY(disk_.open(folder_ + "/" + kMarkName, env::OpenMode::kCreate));
  return disk_.sync_folder(folder_);
}

}  // namespace tidemark::history
