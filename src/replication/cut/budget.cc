#include "cut/budget.h"

#include <algorithm>

namespace tidemark::cut {
namespace {

constexpr Nanos kMostAdded = 1ms;
constexpr double kWholeShare = 0.008;  // The rest of the 1% is slack.
constexpr double kMirrorsShare = 0.005;

}  // namespace

double share_for_holds(double slowed_by_mirrors) {
  return kWholeShare - std::min(slowed_by_mirrors, kMirrorsShare);
}

void Budget::note_hold(Nanos length) {
  if (usual_mirror_wait_ + length > kMostAdded) ++spending_.slowed_by_holds;
}

void Budget::note_mirror_wait(Nanos wait) {
  if (wait > kMostAdded) {
    ++spending_.slowed_by_mirrors;
  } else {
    usual_mirror_wait_ += (wait - usual_mirror_wait_) / 64;
  }
}

}  // namespace tidemark::cut
