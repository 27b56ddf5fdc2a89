#include "restore/waiting_room.h"

#include <cerrno>
#include <deque>
#include <ranges>

#include "base/join.h"
#include "restore/protocol.h"
#include "undo/layer.h"

namespace tidemark::restore {
namespace {

using undo::Layer;
using undo::Patchwork;

constexpr std::uint64_t kSyncBytes = 4 * kMiB;
constexpr std::uint64_t kMostIndexBytes = 256 * kMiB;  // With more, a volume starts over.

struct Change {
  Extent extent;
  Bytes data;  // Empty for zeroes.
};
using Entry = std::pair<VolumeId, std::uint64_t>;  // And where it begins in that volume's file.

}  // namespace

// Every call blocks.
class WaitingRoom::Files {
 public:
  Files(env::Disk& disk, std::string folder) : disk_(disk), folder_(std::move(folder)) {}

  Status open(VolumeId id, std::uint64_t size) {
    if (const Status indexed = index(id, size); indexed) return {};
    TRY(remove(id));
    TRY(disk_.make_folders(folder_of(id)));
    auto layer = Layer::create(disk_, folder_of(id), {});
    TRY(layer);
    volumes_[id].layer = std::move(*layer);
    return {};
  }

  Status add(const Change& change) {
    const VolumeId id = change.extent.volume;
    if (!volumes_.contains(id)) return fail("what had crossed was dropped after an error");
    Status added = append(volumes_.at(id), change);
    if (added) return {};
    std::ignore = remove(id);
    added.error().message = "cannot keep what is carried back: " + added.error().message;
    return added;
  }

  Status seal(VolumeId id) {
    TRY(load(id));
    const Status sealed = volumes_.at(id).layer.seal(Lsn{});
    if (!sealed) std::ignore = remove(id);  // The cache may have what the disk lacks.
    return sealed;
  }

  Status list(VolumeId id, std::deque<Entry>& entries) {
    TRY(load(id));
    const Layer& layer = volumes_.at(id).layer;
    const auto places = layer.list(layer.length(), [](const auto&) { return Status{}; });
    TRY(drop_if_damaged(id, places));
    for (const std::uint64_t place : *places) entries.emplace_back(id, place);
    return {};
  }

  Result<std::vector<Change>> read(const Entry& entry) {
    std::vector<Change> changes;
    auto take = [&](const Extent& extent, ByteView data) {
      changes.push_back({extent, Bytes(data)});
      return Status{};
    };
    TRY(drop_if_damaged(entry.first,
                        volumes_.at(entry.first).layer.read_entry(entry.second, take)));
    return changes;
  }

  Result<Bytes> lay_over(const Extent& extent, Bytes own) {
    for (const auto& [part, patch] : cover(extent)) {
      if (!patch) continue;
      const auto out = std::span(own).subspan(part.offset - extent.offset, part.length);
      TRY(drop_if_damaged(extent.volume, patch->read(out)));
    }
    return own;
  }

  compare::Pages hide_in(compare::Pages own) const {
    for (store::DigestPage& page : own) {
      const auto volume = volumes_.find(page.volume);
      if (volume != volumes_.end()) volume->second.earlier.hide_in(page);
    }
    return own;
  }

  Status remove(VolumeId id) {
    volumes_.erase(id);
    return disk_.remove(folder_of(id));
  }

 private:
  struct Volume {
    Layer layer;
    Patchwork earlier;
    std::uint64_t unsynced_bytes = 0;
  };

  std::string folder_of(VolumeId id) const {
    return fmt::format("{}/{:08x}", folder_, std::to_underlying(id));
  }

  template <typename T>
  Status drop_if_damaged(VolumeId id, const Result<T>& outcome) {
    if (outcome) return {};
    if (undo::is_disk_error(outcome)) return std::unexpected(outcome.error());
    std::ignore = remove(id);
    return fail("what had crossed was damaged in {}, and is dropped", folder_of(id));
  }

  Status load(VolumeId id) {
    if (volumes_.contains(id)) return {};
    auto layer = Layer::open(disk_, folder_of(id) + "/" + Layer::name_of(0));
    TRY(drop_if_damaged(id, layer));
    volumes_[id].layer = std::move(*layer);
    return {};
  }

  Status index(VolumeId id, std::uint64_t size) {
    TRY(load(id));
    Volume& volume = volumes_.at(id);
    TRY(volume.layer.drop_unsynced());
    auto note = [&](const std::vector<Patchwork::Part>& parts) -> Status {
      for (const auto& [extent, patch] : parts) {
        if (extent.volume != id || !extent.lies_within(size)) return fail("another volume's");
        volume.earlier.lay_over(extent, *patch);
      }
      return volume.earlier.memory_bytes() > kMostIndexBytes ? fail("too large") : Status{};
    };
    TRY(volume.layer.list(volume.layer.length(), note));
    return {};
  }

  Status append(Volume& volume, const Change& change) {
    const auto free = disk_.free_bytes(folder_);
    TRY(free);
    if (*free < kSpareBytes + change.data.size()) {
      return std::unexpected(Error{"its disk needs room for all that differs", ENOSPC});
    }
    if (change.data.empty()) return volume.layer.add(change.extent, {});
    for (std::uint64_t at = 0; at < change.data.size(); at += undo::kMaxPieceBytes) {
      const ByteView piece = ByteView(change.data).substr(at, undo::kMaxPieceBytes);
      TRY(volume.layer.add({change.extent.volume, change.extent.offset + at, piece.size()}, piece));
    }
    volume.unsynced_bytes += change.data.size();
    if (volume.unsynced_bytes < kSyncBytes) return {};
    volume.unsynced_bytes = 0;
    return volume.layer.sync();
  }

  std::vector<Patchwork::Part> cover(const Extent& extent) const {
    const auto volume = volumes_.find(extent.volume);
    if (volume == volumes_.end()) return {};
    return volume->second.earlier.cover(extent);
  }

  env::Disk& disk_;
  std::string folder_;
  std::map<VolumeId, Volume> volumes_;
};

struct WaitingRoom::Replay {
  ship::TransferReceiver::Write write;
  Callback<Status> done;
  std::deque<Entry> left;
};

template <typename Work, typename Done>
void WaitingRoom::on_files(Work work, Done done) {
  if (!worker_) worker_ = env_.loop.worker("carry-back", env::Priority::kBackground);
  if (!files_) files_ = std::make_shared<Files>(env_.disk, folder_);
  worker_->compute([files = files_, work = std::move(work)]() mutable { return work(*files); },
                   lifetime_.guard(std::move(done)));
}

void WaitingRoom::close() {
  lifetime_.renew();
  files_.reset();
}

void WaitingRoom::open(const ship::VolumeSizes& volumes, Callback<Status> done) {
  auto open_all = [volumes](Files& files) -> Status {
    for (const auto& [id, size] : volumes) TRY(files.open(id, size));
    return {};
  };
  on_files(open_all, std::move(done));
}

ship::Original WaitingRoom::over(const ship::Original& own) {
  ship::Original both;
  both.read = [this, own](const Extent& extent, Callback<Result<Bytes>> done) {
    own.read(extent,
             lifetime_.guard([this, extent, done = std::move(done)](Result<Bytes> read) mutable {
               if (!read) return done(std::move(read));
               auto lay_over = [extent, bytes = std::move(*read)](Files& files) mutable {
                 return files.lay_over(extent, std::move(bytes));
               };
               on_files(std::move(lay_over), std::move(done));
             }));
  };
  both.digests = [this, own](compare::Pages asked, Callback<Result<compare::Pages>> done) {
    auto on_pages = [this, done = std::move(done)](Result<compare::Pages> pages) mutable {
      if (!pages) return done(std::move(pages));
      auto hide = [pages = std::move(*pages)](Files& files) mutable {
        return files.hide_in(std::move(pages));
      };
      on_files(std::move(hide), std::move(done));
    };
    own.digests(std::move(asked), lifetime_.guard(std::move(on_pages)));
  };
  return both;
}

void WaitingRoom::add(const Extent& extent, ByteView data, Callback<Status> done) {
  on_files([change = Change{extent, Bytes(data)}](Files& files) { return files.add(change); },
           std::move(done));
}

void WaitingRoom::seal(const ship::VolumeSizes& volumes, Callback<Status> done) {
  auto seal_all = [volumes](Files& files) -> Status {
    for (const VolumeId id : std::views::keys(volumes)) TRY(files.seal(id));
    return {};
  };
  on_files(seal_all, std::move(done));
}

void WaitingRoom::replay(const ship::VolumeSizes& volumes, ship::TransferReceiver::Write write,
                         Callback<Status> done) {
  auto list_all = [volumes](Files& files) -> Result<std::deque<Entry>> {
    std::deque<Entry> entries;
    for (const VolumeId id : std::views::keys(volumes)) TRY(files.list(id, entries));
    return entries;
  };
  const auto replay = std::make_shared<Replay>(std::move(write), std::move(done));
  on_files(list_all, [this, replay](Result<std::deque<Entry>> entries) {
    if (!entries) return replay->done(std::unexpected(entries.error()));
    replay->left = std::move(*entries);
    replay_next(replay);
  });
}

void WaitingRoom::replay_next(const std::shared_ptr<Replay>& replay) {
  if (replay->left.empty()) return replay->done({});
  auto read = [entry = replay->left.front()](Files& files) { return files.read(entry); };
  replay->left.pop_front();
  // The changes of one entry come from one command, so they do not overlap.
  on_files(read, [this, replay](const Result<std::vector<Change>>& changes) {
    if (!changes) return replay->done(std::unexpected(changes.error()));
    auto on_written = [this, replay](const Status& written) {
      written ? replay_next(replay) : replay->done(written);
    };
    const auto one_done = join(changes->size() + 1, lifetime_.guard(on_written));
    for (const Change& change : *changes) replay->write(change.extent, change.data, one_done);
    one_done();
  });
}

void WaitingRoom::remove(const std::vector<VolumeId>& volumes, Callback<> done) {
  auto remove_all = [volumes](Files& files) {
    for (const VolumeId id : volumes) std::ignore = files.remove(id);  // It only takes room.
    return true;
  };
  on_files(remove_all, [done = std::move(done)](bool) mutable { done(); });
}

}  // namespace tidemark::restore
