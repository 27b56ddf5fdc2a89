#include "workload/prefix.h"

#include <algorithm>

namespace tidemark::workload {
namespace {
constexpr std::uint8_t kOrphaned = 4;  // It depends on a write that is left out.
}

Prefix::Prefix(const Record& record, Findings findings)
    : record_(record), marks_(std::move(findings.marks)), gaps_(record.manifests().size()) {
  std::vector<WriteId> dependents;  // Only those whose dependency the clock does not imply.
  record.for_each([&](WriteId id, const Write& write) {
    std::uint8_t& mark = marks_[record.ordinal(id)];
    if (!write.answered() && (mark & kVisible) != 0) mark = kVisible;  // NBD lets it be torn.
    if ((mark & kMissing) != 0) widen_gap(id);
    const WriteId cause = write.depends_on;
    if (cause != WriteId::kNone && (record.stream(cause).manifest != record.stream(id).manifest ||
                                    record[cause].acknowledged >= write.submitted)) {
      dependents.push_back(id);
    }
  });
  for (bool changed = true; changed;) {
    changed = false;
    for (const WriteId id : dependents) {
      if (!holds(record[id].depends_on)) changed |= leave_out(id, kOrphaned);
    }
    for (const Erased& erased : findings.erased) {
      const bool torn = !record[erased.write].answered() &&
                        (marks_[record.ordinal(erased.write)] & kVisible) != 0;
      if (!torn && std::ranges::none_of(erased.zeroed_by, [&](WriteId id) { return holds(id); })) {
        changed |= leave_out(erased.write, kMissing);
      }
    }
  }
}

bool Prefix::holds(WriteId id) const {
  return (marks_[record_.ordinal(id)] & (kMissing | kOrphaned)) == 0 &&
         record_[id].submitted <= gaps_[record_.stream(id).manifest].acknowledged;
}

void Prefix::widen_gap(WriteId id) {
  Gap& gap = gaps_[record_.stream(id).manifest];
  if (record_[id].acknowledged < gap.acknowledged) gap = {record_[id].acknowledged, id};
}

bool Prefix::leave_out(WriteId id, std::uint8_t mark) {
  if (!holds(id)) return false;
  marks_[record_.ordinal(id)] |= mark;
  widen_gap(id);
  return true;
}

std::optional<std::string> Prefix::first_violation() const {
  WriteId first = WriteId::kNone;
  std::uint64_t count = 0;
  const auto order = [&](WriteId id) {
    return std::pair(record_.stream(id).manifest, record_[id].submitted);
  };
  record_.for_each([&](WriteId id, const Write&) {
    if ((marks_[record_.ordinal(id)] & kVisible) == 0 || holds(id)) return;
    if (count++ == 0 || order(id) < order(first)) first = id;
  });
  if (count == 0) return std::nullopt;
  return fmt::format("{}; writes out of order: {}", explain(first), count);
}

std::string Prefix::explain(WriteId id) const {
  const std::string write = record_.describe(id);
  if ((marks_[record_.ordinal(id)] & kMissing) != 0) return "the image holds only part of " + write;
  const WriteId cause = record_[id].depends_on;
  if (cause != WriteId::kNone && !holds(cause)) {
    const bool is_missing = (marks_[record_.ordinal(cause)] & kMissing) != 0;
    const WriteId oldest = gap(record_.stream(cause).manifest).write;
    return fmt::format(
        "the image holds {}, which depends on {}, which {}", write, record_.describe(cause),
        is_missing ? "is missing" : "follows the missing " + record_.describe(oldest));
  }
  return fmt::format("the image holds {} but not the earlier {}", write,
                     record_.describe(gap(record_.stream(id).manifest).write));
}

}  // namespace tidemark::workload
