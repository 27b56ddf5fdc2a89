#include <array>

#include "simulator/blunders.h"
#include "simulator/corruption.h"
#include "simulator/mayhem.h"
#include "simulator/moves.h"
#include "simulator/rot.h"
#include "site/coordinator.h"
#include "wire/record.h"

namespace tidemark::simulator {
namespace {

constexpr double kMostDriftPpm = 124;  // Either way, so two hosts differ by under 250.
constexpr double kMostSlewPpm = 83'333;
constexpr Nanos kBetweenClockFaults = 1600ms;
constexpr Nanos kOldDiskAge = 2500ms;  // Over two of the intervals at which etcd witnesses a disk.

// --- Processes

void kill_node(Mayhem& m) {
  const std::string node = m.any_node();
  m.cluster.machine(node).kill();
  m.start_later(node);
}

void cut_power(Mayhem& m) {
  const std::string node = m.any_node();
  m.cluster.machine(node).power_cut();
  m.start_later(node);
}

// No excuse for anything: parity mends it. Only a sync that ends in the log has any: a
// recovery's does not.
void cut_power_with_a_bad_sector(Mayhem& m) {
  const std::string node = m.any_node();
  fake::Disk& disk = m.cluster.machine(node).disk();
  for (const std::string& path : disk.files()) {
    const fake::SparseFile& file = *disk.peek(path);
    const std::vector<std::uint64_t> pages = file.last_synced_pages();
    if (!path.ends_with("/journal") || pages.empty() || file.has_damage() ||
        !file.unsynced_pages().empty()) {
      continue;
    }
    // Neither alone will do: the last write may never have been synced, and a recovery may sync
    // a killed one.
    const std::uint64_t end = std::min(file.last_write_offset(), pages.back() * env::kSectorBytes);
    if (end < m.cluster.config().journal_size) continue;
    disk.spoil_sector(path, m.random.pick(pages) * env::kSectorBytes);
  }
  m.cluster.machine(node).power_cut();
  m.start_later(node);
}

void stop(Mayhem& m) {
  const std::string node = m.any_node();
  m.cluster.hosts().stop(node);
  m.later(200ms, [&m, node] { m.start_later(node); });
}

void restart_etcd(Mayhem& m, const std::string& site) {
  m.restarted_etcds.insert(site);
  m.cluster.world().etcd(site).restart_all();
}

void lose_site(Mayhem& m) {
  const bool loses_power = m.random.chance(0.5);
  const std::string site = m.any_site();
  if (loses_power) restart_etcd(m, site);
  for (const std::string& node : m.cluster.config().nodes_of(site)) {
    loses_power ? m.cluster.machine(node).power_cut() : m.cluster.machine(node).kill();
    m.start_later(node);
  }
}

void crash_in_disk_operation(Mayhem& m) {
  const std::string node = m.any_node();
  m.cluster.machine(node).disk().crash_after(
      m.random.below(30), m.random.one_of({fake::Crash::kKill, fake::Crash::kPowerCut}));
  m.later(300ms, [&m, node] { m.start_later(node); });
}

void pause_node(Mayhem& m) {
  fake::Machine& machine = m.cluster.machine(m.any_node());
  machine.pause();
  m.undo(m.any_duration(), [&machine] { machine.resume(); });
}

// Slow or hung disks, and starved processes.
void sicken(Mayhem& m, const std::string& site) {
  fake::Machine& machine = m.cluster.machine(m.any_node(site));
  if (m.random.chance(0.3)) {
    machine.starve(2ms, m.random.one_of<Nanos>({50ms, 200ms, 500ms}));
    return m.undo(m.random.between(300ms, 6s), [&machine] { machine.starve({}, {}); });
  }
  machine.timing().disk = m.random.one_of<Nanos>({20ms, 400ms, fake::kHung});
  m.undo(m.random.between(300ms, 6s), [&machine] { machine.timing().disk = {}; });
}

void sicken_standby(Mayhem& m) { sicken(m, m.cluster.standby()); }
void sicken_source(Mayhem& m) { sicken(m, m.cluster.source()); }

// --- Networks

void block(Mayhem& m, const std::string& from, const std::string& to, Nanos duration) {
  m.say(fmt::format("blocks {} to {} for {:.3f} s", from, to, to_seconds(duration)));
  m.cluster.network().block(from, to);
  m.undo(duration, [&m, from, to] { m.cluster.network().unblock(from, to); });
}

void partition(Mayhem& m, const std::string& one, const std::string& other, Nanos duration) {
  block(m, one, other, duration);
  if (m.random.chance(0.7)) block(m, other, one, duration);
}

void cut_link(Mayhem& m) {
  const std::string site = m.any_site();
  partition(m, site, m.cluster.config().other_site(site), m.random.between(100ms, 7s));
}

void flap_link(Mayhem& m) {
  Nanos at{};
  for (int flap = 0; flap < 6; ++flap) {
    at += m.random.between(10ms, 300ms);
    m.later(at, [&m] { m.cluster.network().reset("east", "west"); });
  }
}

void part_two_nodes(Mayhem& m) {
  const std::string one = m.any_node();
  partition(m, one, m.any_node(), m.any_duration());
}

void part_node_from_site(Mayhem& m) {
  const std::string node = m.any_node();
  partition(m, node, m.any_site(), m.any_duration());
}

void reset_connections(Mayhem& m) { m.cluster.network().reset(m.any_node()); }

void slow_link(Mayhem& m) {
  fake::LinkConditions& link = m.cluster.network().between_sites();
  link.bytes_per_second = m.random.one_of({100, 400, 2000}) * kKiB;
  link.stall_chance = m.random.one_of({0.0, 0.02});
  m.undo(m.random.between(1s, 8s), [&link] { link = {link.delay}; });
}

void lose_local_packets(Mayhem& m) {
  fake::LinkConditions& local = m.cluster.network().inside_sites();
  local.stall = {200us, m.random.one_of<Nanos>({3ms, 50ms})};
  local.stall_chance = 0.05;
  m.undo(m.any_duration(), [&local] { local.stall_chance = 0; });
}

// --- Clocks

void upset_clock(Mayhem& m, fake::Clock& clock) {
  const Nanos size = m.random.between(0ns, m.random.one_of<Nanos>({300us, 2ms, 30ms, 500ms}));
  m.random.chance(0.5) ? clock.stall(size) : clock.jump(size);
  m.next_clock_fault = m.cluster.world().now() + size + kBetweenClockFaults;
}

void stall_or_jump_clock(Mayhem& m) {
  if (m.cluster.world().now() < m.next_clock_fault) return;
  upset_clock(m, m.cluster.machine(m.any_node(m.cluster.source())).clock());
}

void drift(Mayhem& m, double most_ppm) {
  for (const auto& [name, node] : m.cluster.config().nodes) {
    m.cluster.machine(name).clock().set_drift_ppm(m.random.one_of({-1, 1}) * most_ppm);
  }
}

void drift_clocks(Mayhem& m) { drift(m, kMostDriftPpm); }

// As fast as chrony corrects a clock, on one host or on all.
void slew_clocks(Mayhem& m) {
  const std::string chosen = m.random.chance(0.5) ? m.any_node() : "";
  for (const auto& [name, node] : m.cluster.config().nodes) {
    if (!chosen.empty() && name != chosen) continue;
    fake::Clock& clock = m.cluster.machine(name).clock();
    clock.set_slew_ppm(m.random.one_of({-1, 1}) * kMostSlewPpm);
    m.undo(m.random.between(500ms, 10s), [&clock] { clock.set_slew_ppm(0); });
  }
}

void suspend_machine(Mayhem& m) {
  if (m.cluster.world().now() < m.next_clock_fault) return;
  fake::Machine& machine = m.cluster.machine(m.any_node());
  const Nanos length = m.random.between(10ms, 1500ms);
  machine.pause();
  machine.clock().suspend(length);
  m.cluster.world().after(length, [&machine] { machine.resume(); });
  m.next_clock_fault = m.cluster.world().now() + length + kBetweenClockFaults;
}

void step_wall_clock(Mayhem& m) {
  m.cluster.machine(m.any_node()).clock().step_wall(m.random.between(-5h, 5h));
}

// --- Disks

void upset_disk(Mayhem& m, const std::function<void(fake::Disk&)>& upset) {
  const std::string node = m.any_node();
  m.say(node);
  fake::Disk& disk = m.cluster.machine(node).disk();
  upset(disk);
  m.undo(20ms + m.any_duration(), [&disk] { disk.faults() = {}; });
  if (m.random.chance(0.5))
    m.later(m.any_duration(), [&m, node] { m.cluster.hosts().start(node); });
}

void fail_syncs(Mayhem& m) {
  upset_disk(m, [](fake::Disk& disk) { disk.faults().sync_error_chance = 0.05; });
}

void fail_reads_and_writes(Mayhem& m) {
  upset_disk(m, [&m](fake::Disk& disk) {
    disk.faults().read_error_chance = disk.faults().write_error_chance = 0.02;
    disk.faults().read_error_code = m.random.one_of({EIO, EBADMSG});
    disk.faults().descriptor_shortage_chance = m.random.one_of({0.0, 0.3, 1.0});
  });
}

void fill_disk(Mayhem& m) {
  upset_disk(m, [&m](fake::Disk& disk) {
    disk.faults().capacity = disk.bytes_used() + m.random.one_of({0, 16, 1100}) * kKiB;
  });
}

void flip_bit(Mayhem& m) {
  const std::string node = m.any_node();
  const auto* part = m.random.one_of({"/journal", "/superblock", "/staging/", "/backlog/"});
  m.say(node + part);
  m.cluster.hosts().flip_bit(node, part);
}

// Null stands for an empty disk.
void swap_disk(Mayhem& m, const std::string& node, const fake::Disk::Snapshot& disk) {
  m.say(node + (disk ? " gets an old disk" : " gets an empty disk"));
  const bool was_damaged = m.cluster.hosts().is_damaged(node);
  disk ? m.cluster.hosts().restore(node, disk) : m.cluster.hosts().wipe(node);
  if (was_damaged) m.cluster.hosts().note_damage(node);  // That disk may come back.
  m.start_later(node);
}

// A site that forgets the later epochs both in etcd and on a disk could not tell that from its
// first start, if it was the first source.
bool must_remember_epoch(Mayhem& m, const std::string& site) {
  return site == m.cluster.config().first_source && m.cluster.oracle().epoch().number() > 1;
}

bool etcd_knows_epoch(Mayhem& m, const std::string& site) {
  const auto record = wire::parse_record(m.cluster.world().etcd(site).get(site::kRecordKey).value);
  return record && record->epoch().number() > 1;
}

void swap_standby_disk(Mayhem& m) {
  const std::string site = m.cluster.standby();
  const std::string node = m.any_node(site);
  const auto old = m.random.chance(0.7) ? m.cluster.machine(node).disk().snapshot() : nullptr;
  m.later(m.any_duration(), [&m, site, node, old] {
    if (must_remember_epoch(m, site) && !etcd_knows_epoch(m, site)) return;
    if (site == m.cluster.standby() && m.handover.is_done()) swap_disk(m, node, old);
  });
}

void lend_source_disk(Mayhem& m, const std::string& node, const fake::Disk::Snapshot& wrong) {
  if (!m.has_served || !m.handover.is_done() || m.is_rebuilding) return;
  m.is_rebuilding = true;
  auto put_back = m.loans.take_own_disk(node);
  m.undo(m.random.between(500ms, 4s), [&m, node, put_back = std::move(put_back)]() mutable {
    m.say(node + " gets its own disk back");
    put_back();
    m.is_rebuilding = false;
  });
  swap_disk(m, node, wrong);
}

void swap_source_disk(Mayhem& m) { find_wrong_source_disk(m, lend_source_disk); }

// --- etcd

void upset_etcd(Mayhem& m) {
  const std::string site = m.any_site();
  if (m.handover.has_lost_etcd(site)) return;
  fake::EtcdFaults& faults = m.cluster.world().etcd(site).faults();
  const std::uint64_t kind = m.random.below(4);
  m.say(fmt::format("{}: {}", site, std::array{"down", "slow", "flaky", "cut off"}.at(kind)));
  if (kind == 0) faults.down = true;
  if (kind == 1) faults.latency.most = m.random.one_of<Nanos>({50ms, 1500ms});
  if (kind == 2) faults.error_chance = 0.3;
  if (kind == 3) faults.unreachable_from.insert(m.any_node(site));
  const bool restarts = kind == 0 && m.random.chance(0.5);
  m.undo(m.any_duration(), [&m, &faults, site, restarts] {
    if (restarts) restart_etcd(m, site);
    if (!m.handover.has_lost_etcd(site)) faults = {};
  });
}

// At times too fast for the leader to list each member again.
void restart_etcd_in_turn(Mayhem& m) {
  const std::string site = m.any_site();
  fake::Etcd& etcd = m.cluster.world().etcd(site);
  m.restarted_etcds.insert(site);
  const Nanos gap = m.random.one_of<Nanos>({100ms, 600ms, 600ms});
  for (std::size_t member = 0; member < fake::Etcd::kMembers; ++member) {
    m.later(gap * member, [&etcd, member] { etcd.restart(member); });
  }
}

void roll_back_etcd(Mayhem& m, const std::string& site) {
  fake::Etcd& etcd = m.cluster.world().etcd(site);
  const auto old = m.random.chance(0.2) ? fake::Etcd::Snapshot{} : etcd.snapshot();
  m.later(m.any_duration(), [&m, site, old] {
    const auto record = old.entries.find(site::kRecordKey);
    const bool forgets_epoch = record == old.entries.end() ||
                               wire::parse_record(record->second.value)->epoch().number() == 1;
    if (forgets_epoch && must_remember_epoch(m, site) && m.has_harmed_disk(site)) return;
    roll_etcd_back_to(m, site, old);
  });
}

void roll_back_standby_etcd(Mayhem& m) { roll_back_etcd(m, m.cluster.standby()); }

void roll_back_source_etcd(Mayhem& m) { roll_back_etcd(m, m.cluster.source()); }

void read_stale_from_etcd(Mayhem& m) {
  fake::Etcd& etcd = m.cluster.world().etcd(m.any_site());
  etcd.lag_behind();
  m.undo(m.any_duration(), [&etcd] { etcd.catch_up(); });
}

// --- Operations

void burst(Mayhem& m) {
  if (Client* client = m.cluster.traffic().any_ready_client()) {
    m.cluster.traffic().burst(*client, m.random.one_of({600, 1200, 2400}) * kKiB);
  }
}

void change_load(Mayhem& m) { m.cluster.traffic().start(draw_load(m.random)); }

void hand_over(Mayhem& m, Handover::Kind kind) {
  if (!m.may_hand_over()) return;
  m.handover.begin(kind);
  if (m.random.chance(0.3)) hand_over_twice(m);
  step_handover(m);
}

void promote(Mayhem& m) {
  // With its etcd gone, a site that has lost a copy could never get it back.
  const bool is_whole = !m.has_harmed_disk(m.cluster.standby());
  hand_over(m, is_whole && m.random.chance(0.25) ? Handover::Kind::kPromotionWithoutEtcd
                                                 : Handover::Kind::kPromotion);
}

void switch_over(Mayhem& m) { hand_over(m, Handover::Kind::kSwitchover); }

void drill(Mayhem& m) {
  const Nanos age = m.random.chance(0.5) ? m.random.between(0s, 2s) : 0s;
  m.auditor.begin_drill(age);
  for (int reads = 0; reads < 3; ++reads) {
    m.later(m.any_duration(), [&m, age] {
      m.auditor.read_drill();
      m.auditor.read_snapshots();
      m.auditor.begin_snapshot(age);
    });
  }
}

void verify(Mayhem& m) { m.auditor.begin_verify(); }

// --- Outside the assumptions

void drift_wildly(Mayhem& m) {
  drift(m, m.random.one_of({2'000.0, 20'000.0}));
  m.undo(m.any_duration(), [&m] { drift(m, 0); });
}

void upset_clock_often(Mayhem& m) {
  fake::Clock& clock = m.cluster.machine(m.any_node(m.cluster.source())).clock();
  for (Nanos at{}; at < 1s; at += m.random.between(0ms, 10ms)) {
    m.later(at, [&clock] { clock.jump(2ms); });
    m.later(at + m.random.between(0ms, 2ms), [&clock] { clock.stall(2ms); });
  }
}

void restore_fresh_source_disk(Mayhem& m) {
  const std::string node = m.any_node(m.cluster.source());
  m.later(m.random.between(0ms, 500ms),
          [&m, node, old = m.cluster.machine(node).disk().snapshot()] {
            lend_source_disk(m, node, old);
          });
}

constexpr auto kStrikes = std::to_array<Strike>({
    {"kill", 4, kill_node},
    {"cut-power", 4, cut_power},
    {"cut-power-with-a-bad-sector", 3, cut_power_with_a_bad_sector},
    {"stop", 2, stop},
    {"lose-site", 1, lose_site},
    {"crash-in-disk-operation", 4, crash_in_disk_operation},
    {"pause", 3, pause_node},
    {"sicken-standby", 4, sicken_standby},
    {"sicken-source", 4, sicken_source},
    {"cut-link", 4, cut_link},
    {"flap-link", 2, flap_link},
    {"part-two-nodes", 2, part_two_nodes},
    {"part-node-from-site", 3, part_node_from_site},
    {"reset-connections", 2, reset_connections},
    {"slow-link", 3, slow_link},
    {"lose-local-packets", 1, lose_local_packets},
    {"stall-or-jump-clock", 4, stall_or_jump_clock},
    {"drift-clocks", 1, drift_clocks},
    {"slew-clocks", 3, slew_clocks},
    {"suspend-machine", 1, suspend_machine},
    {"step-wall-clock", 1, step_wall_clock},
    {"fail-syncs", 2, fail_syncs},
    {"fail-reads-and-writes", 1, fail_reads_and_writes},
    {"fill-disk", 2, fill_disk},
    {"corrupt-records", 2, corrupt_records_for_a_while},
    {"flip-bit", 2, flip_bit},
    {"rot-volume", 3, rot_volume},
    {"swap-volume", 3, swap_volume},
    {"swap-standby-disk", 3, swap_standby_disk},
    {"swap-source-disk", 2, swap_source_disk},
    {"upset-etcd", 3, upset_etcd},
    {"restart-etcd-in-turn", 2, restart_etcd_in_turn},
    {"roll-back-source-etcd", 2, roll_back_source_etcd},
    {"read-stale-from-etcd", 2, read_stale_from_etcd},
    {"roll-back-standby-etcd", 2, roll_back_standby_etcd},
    {"burst", 4, burst},
    {"cut-an-owner-off", 3, cut_an_owner_off},
    {"change-load", 1, change_load},
    {"promote", 2, promote},
    {"switch-over", 2, switch_over},
    {"drill", 2, drill},
    {"verify", 2, verify},
    {"drift-wildly", 8, drift_wildly, true},
    {"upset-clock-often", 8, upset_clock_often, true},
    {"restore-fresh-source-disk", 8, restore_fresh_source_disk, true},
});

}  // namespace

std::span<const Strike> all_strikes() { return kStrikes; }

void find_wrong_source_disk(Mayhem& m, DiskUse use) {
  const std::string site = m.cluster.source();
  const std::string node = m.any_node(site);
  if (!m.handover.is_done()) return;
  if (m.random.chance(0.4)) return use(m, node, nullptr);
  const auto old = m.cluster.machine(node).disk().snapshot();
  // The copy is old only once a later write has been answered.
  const auto unanswered = std::make_shared<std::size_t>(m.cluster.hosts().parts().size());
  for (const auto& [name, part] : m.cluster.hosts().parts()) {
    Client& client = m.cluster.traffic().client(site, name);
    if (!client.is_ready()) return;
    client.write({.length = 512}, true, [unanswered] { --*unanswered; });
  }
  m.later(kOldDiskAge, [=, &m, taken_at = m.cluster.world().now()] {
    if (*unanswered == 0 && m.cluster.hosts().troubled_at(site) < taken_at) use(m, node, old);
  });
}

void step_handover(Mayhem& m) {
  Console& console = m.handover.step();
  const fake::Delay soon{0ms, m.random.one_of<Nanos>({15ms, 400ms})};
  if (m.random.chance(0.4)) m.later(m.random.draw(soon), [&console] { console.interrupt(); });
  if (m.random.chance(0.3)) m.later(m.random.draw(soon), [&m] { crash_in_disk_operation(m); });
  if (m.random.chance(0.1)) m.later(m.random.draw(soon), [&m] { m.handover.cancel(); });
  m.later(m.random.between(50ms, 1s), [&m, &console] {
    if (!m.handover.is_done() && !console.is_busy()) step_handover(m);
  });
}

}  // namespace tidemark::simulator
