// The largest set of writes that is closed under order and that no sector contradicts.
//
// A write is left out if a sector shows it missing, if it depends on one that is left out, or if
// it was submitted, by the same clock, after one that is left out was acknowledged. Every closed
// set that explains the image lies inside this one. So P1 holds exactly if this set has every
// visible write, and the acknowledged writes outside it are the least that was lost.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "workload/findings.h"

namespace tidemark::workload {

class Prefix {
 public:
  Prefix(const Record& record, Findings findings);

  bool holds(WriteId id) const;
  std::optional<std::string> first_violation() const;

  struct Gap {
    Nanos acknowledged = kNever;
    WriteId write = WriteId::kNone;
  };
  // The write left out that was acknowledged first, among those of one manifest.
  const Gap& gap(std::size_t manifest) const { return gaps_[manifest]; }

 private:
  void widen_gap(WriteId id);
  bool leave_out(WriteId id, std::uint8_t mark);
  std::string explain(WriteId id) const;

  const Record& record_;
  std::vector<std::uint8_t> marks_;
  std::vector<Gap> gaps_;
};

}  // namespace tidemark::workload
