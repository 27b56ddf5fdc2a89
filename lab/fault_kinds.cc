// What each fault does, and how it is undone.
#include <thread>

#include "lab/delay_dial.h"
#include "lab/disks.h"
#include "lab/faults.h"
#include "lab/network.h"
#include "lab/sickness.h"

namespace tidemark::lab {
namespace {

template <Status (Lab::*Verb)(const Members&) const>
Status order(const Blow& blow) {
  return (blow.lab.*Verb)(blow.members);
}

template <bool Cut>
Status cut(const Blow& blow) {
  return set_link_cut(blow.lab.layout().slot, Cut);
}

template <bool Isolated>
Status isolate(const Blow& blow) {
  return set_isolated(blow.lab.layout().slot, blow.members, Isolated);
}

template <bool Full>
Status fill(const Blow& blow) {
  return set_full(blow.lab.layout(), blow.members, Full);
}

Status flap(const Blow& blow) {
  constexpr int kFlaps = 4;
  for (int flap = 0; flap < 2 * kFlaps; ++flap) {
    TRY(set_link_cut(blow.lab.layout().slot, flap % 2 == 0));
    std::this_thread::sleep_for(blow.lasts / (2 * kFlaps));
  }
  return {};
}

Status reshape(const Blow& blow, const std::function<void(LinkShape&)>& change) {
  auto shape = current_shape(blow.lab.layout());
  TRY(shape);
  change(*shape);
  return reshape_link(blow.lab.layout(), *shape);
}

template <bool Noisy>
Status add_noise(const Blow& blow) {
  return reshape(blow, [](LinkShape& shape) {
    shape.passage.loss_percent = Noisy ? 5 : 0;
    shape.passage.jitter = Noisy ? shape.passage.round_trip / 3 : 0ns;
  });
}

template <bool Narrow>
Status narrow(const Blow& blow) {
  return reshape(blow, [](LinkShape& shape) {
    constexpr int kFactor = 25;
    shape.bytes_per_second =
        Narrow ? shape.bytes_per_second / kFactor : shape.bytes_per_second * kFactor;
  });
}

template <std::int64_t DiskMs, std::int64_t NetworkMs, int CpuPercent>
Status sicken(const Blow& blow) {
  const Sickness sickness{DiskMs < 0 ? kHung : DiskMs * 1ms, NetworkMs * 1ms, CpuPercent};
  for (const Member& member : blow.members) TRY(set_sickness(blow.lab.layout(), member, sickness));
  return {};
}

Status fill_and_restart(const Blow& blow) {
  TRY(fill<true>(blow));
  TRY(blow.lab.kill(blow.members));
  return blow.lab.start(blow.members);
}

}  // namespace

const std::vector<FaultKind>& fault_kinds() {
  using enum Victim;
  constexpr auto kStart = order<&Lab::start>;
  static const std::vector<FaultKind> kKinds{
      {"cut", 3, {kLinkCut}, cut<true>, cut<false>},
      {"flap", 2, {kLinkCut}, flap, cut<false>},
      {"add loss and jitter to", 2, {kLinkShape}, add_noise<true>, add_noise<false>},
      {"narrow", 2, {kLinkShape}, narrow<true>, narrow<false>},
      {"kill",
       9,
       {kNode, kNode, kLeader, kLeader, kEtcdMember, kEtcd, kSite},
       order<&Lab::kill>,
       kStart},
      {"stop", 3, {kNode, kLeader}, order<&Lab::stop>, kStart},
      {"pause", 4, {kNode, kLeader, kEtcdMember, kSite}, order<&Lab::pause>, order<&Lab::resume>},
      {"isolate", 4, {kNode, kLeader, kEtcdMember}, isolate<true>, isolate<false>},
      {"fill the disk of", 3, {kNode}, fill<true>, fill<false>},
      {"fill the disk of and restart", 1, {kNode}, fill_and_restart, fill<false>},
      {"wipe", 3, {kNode, kLeader, kEtcdMember}, order<&Lab::wipe>, kStart, true},
      {"roll back", 4, {kNode, kLoneNode, kLeader}, restart_on_old_disk, kStart, true},
  };
  return kKinds;
}

const std::vector<FaultKind>& sickness_kinds() {
  using enum Victim;
  constexpr auto kCure = sicken<0, 0, 100>;
  static const std::vector<FaultKind> kKinds{
      {"slow the disk of", 2, {kNode, kLeader}, sicken<100, 0, 100>, kCure},
      {"hang the disk of", 2, {kNode, kLeader}, sicken<-1, 0, 100>, kCure},
      {"slow the network of", 3, {kNode, kLeader}, sicken<0, 5, 100>, kCure},
      {"starve", 3, {kNode, kLeader}, sicken<0, 0, 1>, kCure},
  };
  return kKinds;
}

}  // namespace tidemark::lab
