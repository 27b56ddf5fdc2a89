// One moment of some volumes, which the undo log keeps until the hold is released. A point of the
// history, a named snapshot, a drill and a verify each have one. Any thread.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "undo/history.pb.h"

namespace tidemark::undo {

class Span;
using Spans = std::vector<std::shared_ptr<Span>>;  // Oldest first.

using PastVolumes = google::protobuf::RepeatedPtrField<history::proto::PastVolume>;

class Hold {
 public:
  enum class Kind {
    kView,      // Ends with the process, and at any fault.
    kPoint,     // Durable. On a full disk the applier waits until something is released.
    kSnapshot,  // The same, and the applier also waits out a few seconds of other faults.
  };
  struct Terms {
    std::set<VolumeId> volumes;
    Kind kind = Kind::kView;
    bool only_lists = false;  // It can say what has changed since, but not what was there.
  };
  static constexpr std::uint64_t kNotBegun = UINT64_MAX;

  Hold(Lsn lsn, Terms terms, std::uint64_t layer, Spans overlays = {})
      : lsn_(lsn), terms_(std::move(terms)), overlays_(std::move(overlays)), layer_(layer) {}

  Lsn lsn() const { return lsn_; }
  const Terms& terms() const { return terms_; }
  bool has(VolumeId volume) const { return terms_.volumes.contains(volume); }
  // The first of those that have what was overwritten since. There is none until one is needed.
  std::uint64_t layer() const { return layer_; }
  bool has_begun() const { return layer_ != kNotBegun; }
  // It is a point's or a snapshot's, and can be read.
  bool keeps_content() const {
    return terms_.kind != Kind::kView && !terms_.only_lists && has_begun();
  }
  // Of a regained snapshot: what it shows in place of that moment's content. The last counts first.
  const Spans& overlays() const { return overlays_; }
  Status health() const { return has_ended_ ? std::unexpected(ended_because_) : Status{}; }

 private:
  friend class UndoLog;

  const Lsn lsn_;
  const Terms terms_;
  const Spans overlays_;
  std::atomic<std::uint64_t> layer_;
  std::optional<history::proto::LayerHeader> label_;  // For its first layer, until that is made.
  std::atomic<bool> has_ended_ = false;
  Error ended_because_;  // Fixed once has_ended_ is set.
};

using Held = std::shared_ptr<const Hold>;

}  // namespace tidemark::undo
