#include "history/kept_cuts.h"

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <set>

#include "base/rules.h"
#include "wire/extents.h"
#include "wire/pack.h"

namespace tidemark::history {
namespace {

constexpr std::uint64_t kLeastStepBytes = 256 * kKiB;
constexpr std::uint64_t kMostStepBytes = 32 * kMiB;
constexpr std::uint64_t kStepsInFreeSpace = 16;    // A node's shards go back together.
constexpr std::uint64_t kBytesForAListedOne = 64;  // What is set aside is also listed.
constexpr const char* kMarkedSuffix = ".marked";
constexpr Nanos kWatchInterval = 1s;
constexpr std::uint64_t kScrubbedInAWatch = 2 * kMiB;
constexpr std::uint64_t kLentBytes = 256 * kKiB;
constexpr int kMostFailedScrubs = 3;  // A read may fail only for a moment.

using VolumeIds = google::protobuf::RepeatedField<std::uint32_t>;

bool selects(const VolumeIds& volumes, VolumeId volume) {
  return volumes.empty() || std::ranges::binary_search(volumes, std::to_underlying(volume));
}

// A promotion of the whole image lists its cut again for the databases that parted there. The first
// entry has all of their volumes.
bool is_repeated(const ship::KeptCuts& stored, const ship::proto::KeptCut& kept) {
  return ship::find_kept(stored, kept.held().cut().name()) != &kept;
}

// A trim takes no room where it waits, however much old content it replaces.
Result<std::uint64_t> data_under_trims(store::Image& image, std::span<const store::Record> records,
                                       const backlog::ExtentSet& saved) {
  std::uint64_t bytes = 0;
  for (const store::Record& record : records) {
    if (record.kind != store::RecordKind::kZero) continue;
    for (const Extent& gap : undo::gaps_in(saved, record.extent)) {
      const auto data = undo::data_bytes_in(image, gap);
      TRY(data);
      bytes += *data;
    }
  }
  return bytes;
}

Result<std::optional<undo::Layer>> load_layer(env::Disk& disk, const std::string& path,
                                              std::uint64_t store_id, Lsn in_volumes, Lsn lsn) {
  auto layer = undo::Layer::open(disk, path);
  if (!layer && layer.error().code == ENOENT) {
    if (in_volumes <= lsn) return std::nullopt;
    return fail("its file is gone");
  }
  TRY(layer);
  const proto::LayerHeader& header = layer->header();
  if (header.store_id() != store_id || Lsn{header.lsn()} != lsn) {
    return fail("its file is of another disk");
  }
  if (layer->covered() < in_volumes) return fail("the volumes have changed without its file");
  TRY(layer->recover_tail());
  return std::move(*layer);
}

}  // namespace

// Its calls block, and are made on the applier's worker, except where a declaration says otherwise.
class KeptCuts::Saver final : public store::ApplyObserver {
 public:
  Saver(env::Disk& disk, std::string folder, proto::LayerHeader header,
        std::optional<undo::Layer> layer, Nanos now)
      : disk_(disk),
        folder_(std::move(folder)),
        header_(std::move(header)),
        layer_(std::move(layer)),
        bytes_(layer_ ? layer_->length() : 0),
        loaded_bytes_(bytes_),
        began_at_(now) {}

  Rounding rounding() const override { return Rounding::kBlocks; }

  Status before_apply(store::Image& image, std::span<const store::Record> records) override {
    const auto volumes = volumes_.load();
    std::vector<store::Record> selected;
    std::ranges::copy_if(records, std::back_inserter(selected), [&](const store::Record& record) {
      return record.kind != store::RecordKind::kNote && selects(*volumes, record.extent.volume);
    });
    if (selected.empty()) return {};
    const auto trimmed = data_under_trims(image, selected, saved_);
    TRY(trimmed);
    trimmed_bytes_ = *trimmed;
    const Status saved = on_layer([&]() -> Status {
      std::uint64_t first_changes = 0;
      std::uint64_t written = 0;  // By a rollback: where it sets aside, or where it fills a hole.
      auto add = [&](const Extent& piece, ByteView data) -> Status {
        if (!has_marks_ && store::find_mark(piece.volume, piece.offset, data)) TRY(note_mark());
        first_changes += piece.length;
        written += data.size();
        trimmed_bytes_ -= std::min<std::uint64_t>(trimmed_bytes_, data.size());
        return layer_->add(piece, data);
      };
      TRY(undo::read_unsaved(image, selected, saved_, add));
      TRY(layer_->sync());
      for (const store::Record& record : selected) {
        if (record.kind == store::RecordKind::kWrite) written += record.extent.length;
      }
      changed_bytes_ += std::min(first_changes, written);
      return {};
    });
    trimmed_bytes_ = saved ? 0 : *trimmed;
    return saved;
  }

  Status before_checkpoint(Lsn lsn) override {
    if (!layer_ && lsn <= Lsn{header_.lsn()}) return {};
    return on_layer([&] { return layer_->seal(lsn); });
  }

  undo::LayerFiles files(const VolumeIds& volumes) const {
    if (!layer_) return {};
    return {{path(), layer_->length(),
             [volumes](VolumeId volume) { return selects(volumes, volume); }}};
  }

  Status go_back(const VolumeIds& volumes, store::Image& image, const undo::SetAside& set_aside) {
    if (!layer_) return {};
    const std::uint64_t step = std::clamp(disk_.free_bytes(folder_).value_or(0) / kStepsInFreeSpace,
                                          kLeastStepBytes, kMostStepBytes);
    saved_ = {};
    auto counts = [&](VolumeId volume) { return selects(volumes, volume); };
    return unwind(*layer_, counts, image, set_aside, step);
  }

  // The open file is the only one that has the old content, whatever lies at its path now.
  Status put_back_if_gone() {
    if (!layer_) return {};
    is_gone_ = is_gone_ || layer_->is_gone_from(disk_, path());
    if (!is_gone_) return {};
    TRY(disk_.make_folders(folder_));
    if (has_marks_) TRY(note_mark());
    TRY(layer_->put_back(disk_, folder_));
    is_gone_ = is_torn_ = false;
    return {};
  }

  // Gives the failure once, when the layer begins to count as damaged.
  Status scrub() {
    if (!layer_) return {};
    if (scrubbed_until_ >= std::min(pass_end_, layer_->length())) {
      scrubbed_until_ = 0;
      pass_end_ = layer_->length();
    }
    const auto next = layer_->read_some(scrubbed_until_, kScrubbedInAWatch,
                                        [](const Extent&, ByteView) { return Status{}; });
    if (next) scrubbed_until_ = *next;
    failed_scrubs_ = next ? 0 : failed_scrubs_ + 1;
    return failed_scrubs_ == kMostFailedScrubs ? std::unexpected(next.error()) : Status{};
  }

  Result<Bytes> lend(std::uint64_t from, proto::Lent& lent) const {
    Bytes content;
    if (!layer_) return content;
    const auto next = layer_->read_some(from, kLentBytes, [&](const Extent& piece, ByteView data) {
      wire::add_extent(*lent.mutable_pieces(), piece, data.empty());
      content += data;
      return Status{};
    });
    TRY(next);
    lent.set_next(*next);
    lent.set_length(layer_->length());
    return content;
  }

  Status move_in(const std::string& from, bool has_marks, Lsn covered) {
    TRY(on_layer([&] { return layer_->seal(covered); }));
    TRY(disk_.make_folders(folder_));
    if (has_marks) TRY(note_mark());
    TRY(disk_.rename(from + "/" + undo::Layer::name_of(cut().number()), path()));
    return disk_.sync_folder(folder_);
  }

  // Any thread.
  const wire::CutName& cut() const { return header_.point().cut(); }
  bool is_borrowed() const { return header_.lsn() == 0; }
  bool is_gone() const { return is_gone_ || failed_scrubs_ >= kMostFailedScrubs; }
  void set_has_marks(bool has_marks) { has_marks_ = has_marks; }
  void set_volumes(const VolumeIds& volumes) { volumes_ = std::make_shared<VolumeIds>(volumes); }
  void note_dropped() { is_dropped_ = true; }
  // Whether the applier still saves the old content of all of these, or of every volume.
  bool still_saves(const VolumeIds& wanted, bool wants_all) const {
    const auto saved = volumes_.load();
    if (is_dropped_) return false;
    return saved->empty() || (!wants_all && std::ranges::includes(*saved, wanted));
  }
  std::uint64_t trimmed_bytes() const { return trimmed_bytes_; }
  void describe(Nanos now, bool is_elsewhere, admin::proto::Keeping& keeping) const {
    keeping.set_bytes(keeping.bytes() + bytes_);
    keeping.set_has_marks(keeping.has_marks() || has_marks_);
    // What an earlier run saved is taken to have been replaced by as much.
    const std::uint64_t share = is_elsewhere ? 1 : kBytesForAListedOne;
    keeping.set_changed_bytes(keeping.changed_bytes() + loaded_bytes_ + changed_bytes_);
    keeping.set_extra_bytes(keeping.extra_bytes() + (loaded_bytes_ + changed_bytes_) / share);
    const std::uint64_t grown = bytes_ - loaded_bytes_ + changed_bytes_ / share;
    const double rate =
        static_cast<double>(grown) / to_seconds(std::max<Nanos>(now - began_at_, 1s));
    keeping.set_bytes_per_second(keeping.bytes_per_second() + static_cast<std::uint64_t>(rate));
  }

 private:
  std::string path() const { return folder_ + "/" + undo::Layer::name_of(cut().number()); }

  // Only the other copy may still have that block, so a promotion should take that one.
  Status note_mark() {
    TRY(disk_.open(path() + kMarkedSuffix, env::OpenMode::kCreate));
    TRY(disk_.sync_folder(folder_));
    has_marks_ = true;
    return {};
  }

  Status on_layer(absl::FunctionRef<Status()> write) {
    if (!layer_) {
      TRY(disk_.make_folders(folder_));
      auto layer = undo::Layer::create(disk_, folder_, header_);
      TRY(layer);
      layer_ = std::move(*layer);
    }
    Status written = is_torn_ ? layer_->drop_unsynced() : Status{};
    if (written) written = write();
    if (!written) saved_ = {};
    is_torn_ = !written && !layer_->drop_unsynced();
    bytes_ = layer_->length();
    return written;
  }

  env::Disk& disk_;
  const std::string folder_;
  const proto::LayerHeader header_;
  std::optional<undo::Layer> layer_;
  std::atomic<std::shared_ptr<const VolumeIds>> volumes_;
  backlog::ExtentSet saved_;
  bool is_torn_ = false;  // The layer may end in what a failed write left.
  std::atomic<bool> has_marks_ = false;
  std::atomic<bool> is_gone_ = false;
  std::atomic<bool> is_dropped_ = false;
  std::uint64_t scrubbed_until_ = 0;
  std::uint64_t pass_end_ = 0;          // A file that keeps growing must still be read again.
  std::atomic<int> failed_scrubs_ = 0;  // In a row, at that place.
  std::atomic<std::uint64_t> bytes_;
  std::atomic<std::uint64_t> changed_bytes_ = 0;
  std::atomic<std::uint64_t> trimmed_bytes_ = 0;  // Of the applier's step, and not yet saved.
  const std::uint64_t loaded_bytes_;
  const Nanos began_at_;
};

struct KeptCuts::Return {
  std::shared_ptr<Saver> saver;
  VolumeIds volumes;
  VolumeIds own_volumes;  // Those of them that this shard has.

  // Oldest first, from returns that are newest first. A commit may have ended a cut since the job
  // was given. The applier has then gone on without saving, and the layer would give a mix.
  static Result<undo::LayerFiles> files_of(const std::vector<Return>& returns) {
    undo::LayerFiles files;
    for (const auto& [saver, volumes, own_volumes] : returns) {
      if (!saver->still_saves(own_volumes, volumes.empty()) &&
          rule_holds("only-a-kept-cut-is-gone-back-to")) {
        return fail("it no longer keeps cut {}, as later commits have replaced it",
                    saver->cut().number());
      }
      TRY(saver->put_back_if_gone());
      for (undo::LayerFile& file : saver->files(volumes))
        files.insert(files.begin(), std::move(file));
    }
    return files;
  }
};

KeptCuts::KeptCuts(env::Env env, store::Store& store, std::string folder)
    : env_(env),
      store_(store),
      folder_(std::move(folder)),
      watch_timer_(env.loop.timer([this] { watch(); })) {}

KeptCuts::~KeptCuts() {
  for (const auto& [number, saver] : savers_) stop(saver);
}

void KeptCuts::stop(const std::shared_ptr<Saver>& saver) {
  saver->note_dropped();
  store_.remove_observer(saver);
}

KeptCuts::Found KeptCuts::read(env::Disk& disk, const std::string& folder, std::uint64_t store_id,
                               Lsn in_volumes, const ship::KeptCuts& stored) {
  Found found{disk.list(folder).has_value()};
  for (const ship::proto::KeptCut& kept : stored) {
    const std::uint64_t number = kept.held().cut().name().number();
    const std::string path = folder + "/" + undo::Layer::name_of(number);
    found.cuts[number] = {load_layer(disk, path, store_id, in_volumes, Lsn{kept.held().lsn()}),
                          disk.open(path + kMarkedSuffix, env::OpenMode::kExisting).has_value()};
  }
  return found;
}

Status KeptCuts::open(ship::KeptCuts& stored) {
  Found found = std::exchange(found_, {});
  has_leftovers_ = found.has_folder;
  ship::KeptCuts sound;
  for (const ship::proto::KeptCut& kept : stored) {
    if (is_repeated(stored, kept)) continue;
    auto& [layer, has_marks] = found.cuts[kept.held().cut().name().number()];
    if (is_disk_error(layer)) TRY(layer);
    if (layer) {
      // A borrowed layer leads back from where it was taken over, and the applier may be short of
      // that. What it overwrites until then is no content of the cut.
      const bool is_borrowed =
          kept.held().lsn() == 0 && *layer && rule_holds("a-borrowed-layer-begins-at-its-seal");
      const Lsn from = is_borrowed ? std::min((*layer)->covered(), store_.head()) : Lsn{};
      add(kept, std::move(*layer), from);
      savers_.at(kept.held().cut().name().number())->set_has_marks(has_marks);
      *sound.Add() = kept;
    } else {
      env_.log.error("{}: this copy can no longer go back to cut {}: {}", folder_,
                     kept.held().cut().name().number(), layer.error().message);
    }
  }
  stored = std::move(sound);
  return {};
}

void KeptCuts::add(const ship::proto::KeptCut& kept, std::optional<undo::Layer> layer, Lsn from) {
  proto::LayerHeader header;
  header.set_store_id(store_.id());
  header.set_lsn(kept.held().lsn());
  *header.mutable_point()->mutable_cut() = kept.held().cut().name();
  const auto saver = std::make_shared<Saver>(env_.disk, folder_, std::move(header),
                                             std::move(layer), env_.clock.steady());
  saver->set_volumes(kept.volumes());
  store_.add_observer(saver, std::max({store_.imaged(), Lsn{kept.held().lsn()}, from}));
  savers_[saver->cut().number()] = saver;
  if (!std::exchange(is_watching_, true)) watch_timer_->set(kWatchInterval);
}

void KeptCuts::take_over(const ship::proto::KeptCut& kept, undo::Layer layer,
                         const std::string& folder, bool has_marks, Lsn limit,
                         Callback<Status> done) {
  const std::uint64_t number = kept.held().cut().name().number();
  auto drop = [this, number] {
    if (const auto gone = savers_.extract(number)) stop(gone.mapped());
  };
  drop();
  add(kept, std::move(layer), limit);
  const auto moved = std::make_shared<Status>();
  store_.run_between_steps(
      [=, saver = savers_.at(number)](store::Image&) {
        *moved = saver->move_in(folder, has_marks, limit);
      },
      lifetime_.guard([drop, moved, done = std::move(done)]() mutable {
        if (!*moved) drop();
        done(*moved);
      }));
}

void KeptCuts::lend(const proto::Borrow& order, const std::shared_ptr<proto::Lent>& lent,
                    Callback<Result<Bytes>> done) {
  wire::Parting wanted;
  *wanted.mutable_cut() = order.cut();
  const auto found = find({wanted});
  if (!found) return done(std::unexpected(found.error()));
  const auto content = std::make_shared<Result<Bytes>>();
  store_.run_between_steps(
      [=, saver = found->front().saver](store::Image&) {
        *content = saver->lend(order.from(), *lent);
      },
      [content, done = std::move(done)]() mutable { done(std::move(*content)); });
}

void KeptCuts::watch() {
  is_watching_ = !savers_.empty();
  if (!is_watching_) return;
  const auto damage = std::make_shared<Status>();
  auto look = [savers = savers_, damage](store::Image&) {
    for (const auto& [number, saver] : savers) {
      std::ignore = saver->put_back_if_gone();
      if (Status sound = saver->scrub(); !sound) *damage = std::move(sound);
    }
  };
  auto done = [this, damage] {
    if (!*damage) {
      env_.log.error("{}: this copy can no longer go back: {}", folder_, damage->error().message);
    }
    watch_timer_->set(kWatchInterval);
  };
  store_.run_between_steps(look, lifetime_.guard(done));
}

bool KeptCuts::lacks_a_file() const {
  return std::ranges::any_of(savers_, [](const auto& entry) { return entry.second->is_gone(); });
}

void KeptCuts::follow(const ship::KeptCuts& stored, const std::vector<wire::Parting>& wanted) {
  auto number_of = [](const wire::Parting& one) { return one.cut().number(); };
  has_leftovers_ |=
      std::erase_if(savers_, [&](const auto& entry) {
        if (ship::find_kept(stored, entry.second->cut()) != nullptr) return false;
        if (entry.second->is_borrowed() && std::ranges::count(wanted, entry.first, number_of) > 0)
          return false;
        stop(entry.second);
        return true;
      }) > 0;
  if (std::exchange(has_leftovers_, false)) {
    std::set<std::string> names;
    for (const auto& [number, saver] : savers_) {
      names.insert({undo::Layer::name_of(number), undo::Layer::name_of(number) + kMarkedSuffix});
    }
    // In order with the savers' work. What is left after a failure goes at the next start.
    auto remove = [&disk = env_.disk, folder = folder_, names](store::Image&) {
      if (names.empty()) return void(std::ignore = disk.remove(folder));
      for (const std::string& name : disk.list(folder).value_or(std::vector<std::string>{})) {
        if (!names.contains(name)) std::ignore = disk.remove(fmt::format("{}/{}", folder, name));
      }
    };
    store_.run_between_steps(std::move(remove), [] {});
  }
  for (const ship::proto::KeptCut& kept : stored) {
    if (is_repeated(stored, kept)) continue;
    const auto saver = savers_.find(kept.held().cut().name().number());
    if (saver != savers_.end()) {
      saver->second->set_volumes(kept.volumes());
    } else if (Lsn{kept.held().lsn()} >= store_.imaged()) {
      add(kept, std::nullopt);
    }
  }
}

std::uint64_t KeptCuts::unsaved_bytes(Lsn lsn) const {
  std::uint64_t bytes =
      lsn < store_.applied() ? 0 : store_.unshown_bytes() + (lsn - store_.applied());
  for (const auto& [number, saver] : savers_) bytes += saver->trimmed_bytes();
  return bytes;
}

void KeptCuts::describe(Lsn committed, bool is_elsewhere, admin::proto::Keeping& keeping) const {
  for (const auto& [number, saver] : savers_) {
    saver->describe(env_.clock.steady(), is_elsewhere, keeping);
  }
  keeping.set_unsaved_bytes(unsaved_bytes(committed));
  keeping.set_extra_bytes(keeping.extra_bytes() + undo::kLeastRoomToUnwind);
}

Result<std::vector<KeptCuts::Return>> KeptCuts::find(const std::vector<wire::Parting>& cuts) const {
  std::vector<Return> returns;
  for (const wire::Parting& wanted : cuts) {
    const auto saver = savers_.find(wanted.cut().number());
    if (saver == savers_.end() ||
        wire::cut_of(saver->second->cut()) != wire::cut_of(wanted.cut())) {
      return fail("it has not kept cut {}", wanted.cut().number());
    }
    Return& one = returns.emplace_back(saver->second, wanted.volumes());
    for (const std::uint32_t volume : wanted.volumes()) {
      if (store_.volume_size(VolumeId{volume})) one.own_volumes.Add(volume);
    }
  }
  return returns;
}

std::function<Result<undo::OlderContent>()> KeptCuts::indexer(
    const std::vector<wire::Parting>& cuts, std::uint64_t max_memory_bytes) const {
  return
      [&disk = env_.disk, returns = find(cuts), max_memory_bytes]() -> Result<undo::OlderContent> {
        TRY(returns);
        const auto files = Return::files_of(*returns);
        TRY(files);
        return index_layers(disk, *files, max_memory_bytes);
      };
}

std::function<Status(store::Image&)> KeptCuts::rollback(const std::vector<WayBack>& ways,
                                                        undo::SetAside set_aside) const {
  std::vector<wire::Parting> cuts;
  std::vector<Extent> to_blank;
  for (const WayBack& way : ways) {
    if (!way.by_layer.volumes().empty()) cuts.push_back(way.by_layer);
    to_blank.insert(to_blank.end(), way.to_blank.begin(), way.to_blank.end());
  }
  return [&disk = env_.disk, returns = find(cuts), to_blank,
          set_aside = std::move(set_aside)](store::Image& image) -> Status {
    TRY(returns);
    const auto files = Return::files_of(*returns);
    TRY(files);
    // All the old content is checked before any of the new is lost.
    TRY(replay_backwards(disk, *files, [](const Extent&, ByteView) { return Status{}; }));
    for (const Return& one : *returns) TRY(one.saver->go_back(one.volumes, image, set_aside));
    TRY(set_aside(image, to_blank));
    for (const Extent& extent : to_blank) TRY(image.mend(extent, {}));
    return {};
  };
}

}  // namespace tidemark::history
