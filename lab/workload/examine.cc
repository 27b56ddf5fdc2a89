#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>

#include "workload/findings.h"
#include "workload/image.h"

namespace tidemark::workload {
namespace {

// Compares one volume with the writes that went to it, and marks only those.
class VolumeExaminer {
 public:
  VolumeExaminer(const Record& record, std::size_t volume, std::vector<std::uint8_t>& marks)
      : record_(record), volume_(volume), marks_(marks) {}

  Result<VolumeFinding> read(const std::string& uri) {
    const auto size = read_image(uri, [&](std::uint64_t offset, std::span<const char> data) {
      for (std::size_t at = 0; at < data.size(); at += kSector) {
        if (!is_zero_sector(&data[at])) identify((offset + at) / kSector, &data[at]);
      }
    });
    TRY(size);
    return VolumeFinding{*size, wrong_bytes_};
  }

  std::vector<Erased> mark_missing(const std::vector<WriteId>& writes) {
    for (const WriteId id : writes) {
      if (record_[id].zeroes()) zeroings_.emplace(std::uint64_t{record_[id].sector}, id);
    }
    for (const WriteId id : writes) {
      if (is_missing(id)) marks_[record_.ordinal(id)] |= kMissing;
    }
    return std::move(erased_);
  }

 private:
  // Sectors in a row that hold one write.
  struct Holding {
    std::uint64_t start;
    std::uint64_t end;
    WriteId write;
  };

  void identify(std::uint64_t sector, const char* data) {
    const auto origin = identify_sector(record_.seed(), data);
    if (!origin) return note_wrong(sector, "bytes that no write of this load put anywhere");
    const WriteId id = origin->write;
    if (!record_.contains(id)) return note_wrong(sector, "a write that is not in the record");
    const Write& write = record_[id];
    if (write.volume != volume_ || write.sector + origin->sector != sector ||
        sector >= write.end() || write.zeroes()) {
      return note_wrong(sector, "a misplaced sector of " + record_.describe(id));
    }
    if (holdings_.empty() || holdings_.back().write != id || holdings_.back().end != sector) {
      holdings_.push_back({sector, sector, id});
      marks_[record_.ordinal(id)] |= kVisible;
    }
    ++holdings_.back().end;
  }

  void note_wrong(std::uint64_t sector, std::string_view what) {
    if (!wrong_bytes_.empty()) return;
    wrong_bytes_ = fmt::format("the sector at byte {} of {} holds {}", sector * kSector,
                               record_.volumes()[volume_], what);
  }

  // Within a run one part owns the volume, so its clock may be used.
  bool precedes(WriteId first, WriteId second) const {
    if (run_of(first) != run_of(second)) return run_of(first) < run_of(second);
    return record_[first].acknowledged < record_[second].submitted;
  }

  bool is_missing(WriteId id) {
    const Write& write = record_[id];
    auto holding =
        std::ranges::upper_bound(holdings_, std::uint64_t{write.sector}, {}, &Holding::end);
    for (std::uint64_t sector = write.sector; sector < write.end();) {
      if (holding != holdings_.end() && holding->start <= sector) {
        if (precedes(holding->write, id)) return true;
        sector = holding++->end;
      } else {
        if (!write.zeroes() && !may_be_erased(id, sector)) return true;
        ++sector;
      }
    }
    return false;
  }

  bool may_be_erased(WriteId id, std::uint64_t sector) {
    std::vector<WriteId> zeroed_by;
    const std::uint64_t earliest = sector - std::min<std::uint64_t>(sector, kMaxWriteSectors);
    for (auto it = zeroings_.lower_bound(earliest); it != zeroings_.end() && it->first <= sector;
         ++it) {
      const WriteId zeroing = it->second;
      if (record_[zeroing].end() > sector && !precedes(zeroing, id)) zeroed_by.push_back(zeroing);
    }
    if (zeroed_by.empty()) return false;
    if (erased_.empty() || erased_.back().write != id || erased_.back().zeroed_by != zeroed_by) {
      erased_.push_back({id, std::move(zeroed_by)});
    }
    return true;
  }

  const Record& record_;
  std::size_t volume_;
  std::vector<std::uint8_t>& marks_;
  std::vector<Holding> holdings_;
  std::multimap<std::uint64_t, WriteId> zeroings_;  // By first sector.
  std::vector<Erased> erased_;
  std::string wrong_bytes_;
};

}  // namespace

Result<Findings> examine(const Record& record, const Exports& exports, unsigned threads) {
  const std::vector<std::string>& names = record.volumes();
  std::vector<const Export*> export_of(names.size());
  std::vector<std::size_t> volumes;
  for (const Export& candidate : exports) {
    const std::size_t volume = std::ranges::lower_bound(names, candidate.volume) - names.begin();
    if (volume == names.size() || names[volume] != candidate.volume) continue;
    if (export_of[volume] != nullptr) return fail("volume {} is given twice", candidate.volume);
    export_of[volume] = &candidate;
    volumes.push_back(volume);
  }
  std::vector<std::vector<WriteId>> writes(names.size());
  record.for_each([&](WriteId id, const Write& write) {
    if (export_of[write.volume] != nullptr) writes[write.volume].push_back(id);
  });
  std::ranges::sort(volumes, std::greater(), [&](std::size_t v) { return writes[v].size(); });

  Findings findings{.marks = std::vector<std::uint8_t>(record.size())};
  Status status;
  std::mutex mutex;
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t i = next++; i < volumes.size(); i = next++) {
      const std::size_t volume = volumes[i];
      VolumeExaminer examiner(record, volume, findings.marks);
      const auto finding = examiner.read(export_of[volume]->uri);
      auto erased = examiner.mark_missing(std::exchange(writes[volume], {}));
      const std::lock_guard lock(mutex);
      if (!finding) {
        status = fail("cannot read volume {}: {}", names[volume], finding.error().message);
        return;
      }
      findings.volumes[names[volume]] = *finding;
      std::ranges::move(erased, std::back_inserter(findings.erased));
    }
  };
  if (threads == 0) threads = std::clamp(std::thread::hardware_concurrency(), 1U, 16U);
  std::vector<std::jthread> workers(threads);
  for (std::jthread& worker : workers) worker = std::jthread(work);
  workers.clear();
  TRY(status);
  return findings;
}

}  // namespace tidemark::workload
