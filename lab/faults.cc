#include "lab/faults.h"

#include <algorithm>
#include <future>

namespace tidemark::lab {
namespace {

// What no other fault may touch meanwhile.
std::vector<std::string> claims_of(const Fault& fault, const Blow& blow) {
  if (fault.is_on_link()) return {fault.victim == Victim::kLinkCut ? "cut" : "shape"};
  const Members members =
      fault.victim == Victim::kLoneNode ? *blow.lab.select({name_of(fault.site)}) : blow.members;
  std::vector<std::string> claims;
  for (const Member& member : members) {
    claims.push_back(member.is_node() ? member.name : name_of(member.site) + "-etcd");
  }
  return claims;
}

std::string whom(const Fault& fault) {
  std::string site = name_of(fault.site);
  switch (fault.victim) {
    case Victim::kLinkCut:
    case Victim::kLinkShape:
      return "the link";
    case Victim::kNode:
    case Victim::kLoneNode:
      return fmt::format("{}-{}", site, fault.index);
    case Victim::kLeader:
      return fmt::format("the {}'s leader", site);
    case Victim::kEtcdMember:
      return fmt::format("{}-etcd-{}", site, fault.index);
    case Victim::kEtcd:
      return site + "-etcd";
    case Victim::kSite:
      return site;
  }
  std::unreachable();
}

}  // namespace

std::string Fault::describe() const {
  return fmt::format("at {:.2f} s, for {:.2f} s: {} {}", to_seconds(at), to_seconds(lasts),
                     kind->name, whom(*this));
}

Members Storm::members_of(const Fault& fault) const {
  if (fault.is_on_link()) return {};
  if (fault.victim != Victim::kLeader) return *lab_.select({whom(fault)});
  const Members nodes = lab_.layout().nodes_of(fault.site);
  const auto leader = lab_.status(fault.site).value_or(nlohmann::json{})["leader"];
  const auto found =
      std::ranges::find_if(nodes, [&](const Member& node) { return leader == node.name; });
  return {found != nodes.end() ? *found : nodes.at(fault.index)};  // There may be none just now.
}

Status Storm::play(const Fault& fault, Clock::time_point start, Clock::time_point end) {
  std::this_thread::sleep_until(start + fault.at);
  const Open open{fault,
                  {lab_, members_of(fault), fault.lasts, fault.victim, fault.site == source_}};
  const auto claims = claims_of(fault, open.blow);
  std::unique_lock lock(mutex_);
  const auto is_busy = [&](const std::string& claim) { return busy_.contains(claim); };
  if (!freed_.wait_until(lock, end, [&] { return std::ranges::none_of(claims, is_busy); })) {
    return {};
  }
  busy_.insert(claims.begin(), claims.end());
  lock.unlock();

  TRY(lab_.check_running(open.blow.members));
  const auto over = Clock::now() + fault.lasts;
  diary_(fmt::format("{} {}", fault.kind->name,
                     fault.victim == Victim::kLeader ? open.blow.members[0].name : whom(fault)));
  TRY(fault.kind->inflict(open.blow));
  if (over < end) {
    std::this_thread::sleep_until(over);
    return close(open);
  }
  lock.lock();
  open_.push_back(open);
  return {};
}

Status Storm::close(const Open& open) {
  TRY(open.fault.kind->heal(open.blow));
  diary_(fmt::format("healed: {} {}", open.fault.kind->name, whom(open.fault)));
  const std::lock_guard lock(mutex_);
  for (const auto& claim : claims_of(open.fault, open.blow)) busy_.erase(claim);
  freed_.notify_all();
  return {};
}

Status Storm::rage(const std::vector<Fault>& faults, Nanos time, Site source) {
  source_ = source;
  const auto start = Clock::now();
  std::vector<std::future<Status>> plays;
  plays.reserve(faults.size());
  for (const Fault& fault : faults) {
    plays.push_back(std::async(std::launch::async, &Storm::play, this, fault, start, start + time));
  }
  for (auto& play : plays) TRY(play.get());
  std::this_thread::sleep_until(start + time);
  return {};
}

Status Storm::heal(const std::function<bool(const Fault&)>& wanted) {
  for (const Open& open : std::exchange(open_, {})) {
    if (wanted(open.fault)) {
      TRY(close(open));
    } else {
      open_.push_back(open);
    }
  }
  return {};
}

bool Storm::has_open(const std::function<bool(const Fault&)>& wanted) const {
  return std::ranges::any_of(open_, wanted, &Open::fault);
}

Members Storm::unharmed() const {
  Members members = lab_.layout().active();
  for (const Open& open : open_) {
    std::erase_if(members, [&](const Member& member) {
      return std::ranges::count(open.blow.members, member.name, &Member::name) > 0;
    });
  }
  return members;
}

}  // namespace tidemark::lab
