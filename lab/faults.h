// The faults that chaos can do to a lab, and running several of them on a timetable.
#pragma once

#include <condition_variable>
#include <mutex>
#include <set>

#include "lab/lab.h"

namespace tidemark::lab {

// Whom a fault strikes, within its site. While a lone node is struck, no other member there is.
enum class Victim { kLinkCut, kLinkShape, kNode, kLoneNode, kLeader, kEtcdMember, kEtcd, kSite };

struct Blow {
  const Lab& lab;
  Members members;
  Nanos lasts;
  Victim victim;
  bool is_source;
};

struct FaultKind {
  std::string_view name;
  int weight;
  std::vector<Victim> victims;
  Status (*inflict)(const Blow&);
  Status (*heal)(const Blow&);
  bool loses_data = false;  // When it strikes a node.
};
const std::vector<FaultKind>& fault_kinds();
const std::vector<FaultKind>& sickness_kinds();  // These need disks on devices.
Status restart_on_old_disk(const Blow& blow);

struct Fault {
  const FaultKind* kind;
  Victim victim;
  Site site;
  int index;  // Of the node or the etcd member.
  Nanos at;
  Nanos lasts;

  bool is_on_link() const { return victim == Victim::kLinkCut || victim == Victim::kLinkShape; }
  bool is_in(Site where) const { return !is_on_link() && site == where; }
  bool loses_a_nodes_data() const { return kind->loses_data && victim != Victim::kEtcdMember; }
  std::string describe() const;
};

// Faults overlap, but those that strike the same member take turns, as do those of one site's etcd.
class Storm {
 public:
  using Diary = std::function<void(const std::string&)>;  // Called on any thread.
  Storm(const Lab& lab, Diary diary) : lab_(lab), diary_(std::move(diary)) {}

  // Returns after `time`, and leaves open those faults that last beyond it. A member that a fault
  // finds dead has crashed by itself, which is an error.
  Status rage(const std::vector<Fault>& faults, Nanos time, Site source);
  Status heal(const std::function<bool(const Fault&)>& wanted);
  bool has_open(const std::function<bool(const Fault&)>& wanted) const;
  Members unharmed() const;

 private:
  using Clock = std::chrono::steady_clock;
  struct Open {
    Fault fault;
    Blow blow;
  };
  Status play(const Fault& fault, Clock::time_point start, Clock::time_point end);
  Members members_of(const Fault& fault) const;
  Status close(const Open& open);

  const Lab& lab_;
  Diary diary_;
  Site source_ = Site::kEast;
  std::mutex mutex_;
  std::condition_variable freed_;
  std::set<std::string> busy_;
  std::vector<Open> open_;
};

}  // namespace tidemark::lab
