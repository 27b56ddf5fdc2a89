#include "nbd/sharing.h"

#include <algorithm>
#include <cerrno>

namespace tidemark::nbd {
namespace {

constexpr std::string_view kTaken =
    "another connection has taken the volume by its @exclusive name";
constexpr std::string_view kOvertaken =
    "another connection has changed what this one had read: stop what used it, and attach anew";

// Whether `bound` must not undo a request of `user`. At the Unix socket, a program may have several
// connections, as nbdfuse and fio do, and must order its own writes. A successor there is
// the newer connection, or a device.
bool binds(const Sharing::Client& user, const Request& request, const Sharing::Client& bound,
           bool is_bound_older) {
  if (!bound.program) return true;
  if (!is_bound_older && !user.is_device) return false;
  return !bound.is_device && request.changes_data() && user.program != bound.program;
}

}  // namespace

Sharing::UserId Sharing::join(Client client) {
  User user{std::move(client)};
  // One under a name that has ended holds nothing.
  const auto holds = [&](const auto& entry) {
    const User& other = entry.second;
    return other.client.is_exclusive && other.displaced_as.empty() &&
           other.client.export_name == user.client.export_name;
  };
  if (!user.client.is_exclusive && !user.client.is_device && std::ranges::any_of(users_, holds)) {
    user.displaced_as = kTaken;
  }
  return users_.emplace(UserId{++last_user_}, std::move(user)).first->first;
}

// A reader that just vanishes may be back on a new connection, and build on what it has read.
void Sharing::leave(UserId user, bool said_goodbye) {
  const auto gone = users_.extract(user);
  if (gone.empty()) return;
  const bool is_done = said_goodbye || gone.mapped().client.is_device;
  for (auto& [id, other] : users_) {
    if (other.client.program || (is_done && has_only_read(gone.mapped(), id))) {
      forget_uses(user, id);
    } else if (const auto used = other.used_by.extract(user)) {
      other.used_by_those_gone.add(used.mapped());
    }
  }
}

// A handshake takes nothing, since it may be one that its client has given up.
Status Sharing::let_in(UserId user, const Request& request) {
  User& own = users_.at(user);
  if (!std::exchange(own.has_asked, true) && own.client.is_exclusive && own.displaced_as.empty()) {
    for (const auto& [id, other] : users_) {
      if (id < user && !other.client.is_device) displace(id, kTaken);
    }
    own.used_by_those_gone = {};
  }
  if (own.displaced_as.empty() || !request.changes_data()) return {};
  return std::unexpected(Error{std::string(own.displaced_as), EPERM});
}

Sharing::Obstacle Sharing::obstacle_to(UserId user, const Request& change) const {
  if (users_.at(user).used_by_those_gone.overlaps(change.offset, change.length)) {
    return Obstacle::kSuccessor;
  }
  const std::vector<UserId> others = users_in_the_way_of(user, change);
  if (others.empty()) return Obstacle::kNone;
  const bool are_readers = std::ranges::all_of(others, [&](UserId other) {
    return users_.contains(other) && has_only_read(users_.at(other), user);
  });
  return are_readers ? Obstacle::kReader : Obstacle::kSuccessor;
}

// A device keeps nothing of a read once it is closed, as after a probe by udev.
void Sharing::displace_readers(UserId user, const Request& change) {
  for (const UserId reader : users_in_the_way_of(user, change)) {
    users_.at(reader).client.is_device ? forget_uses(reader, user) : displace(reader, kOvertaken);
  }
}

Sharing::Ticket Sharing::begin(UserId user, const Request& request) {
  User& own = users_.at(user);
  if (request.command == Command::kFlush || !own.displaced_as.empty()) return Ticket::kNone;
  if (request.changes_data()) own.newest_at_last_change = UserId{last_user_};
  Use use{user, request};
  for (const auto& [id, other] : users_) {
    if (id != user && other.displaced_as.empty() &&
        binds(own.client, request, other.client, id < user)) {
      use.binds.push_back(id);
    }
  }
  if (use.binds.empty()) return Ticket::kNone;
  return unanswered_.emplace(Ticket{++last_ticket_}, std::move(use)).first->first;
}

void Sharing::end(Ticket ticket, bool has_succeeded) {
  const auto ended = unanswered_.extract(ticket);
  if (ended.empty() || !has_succeeded) return;
  const Use& use = ended.mapped();
  for (const UserId id : use.binds) {
    if (!users_.contains(id)) continue;
    User& bound = users_.at(id);
    Ranges& used = users_.contains(use.user) ? bound.used_by[use.user] : bound.used_by_those_gone;
    used.add(use.request.offset, use.request.length);
  }
}

// A device's one connection serves one user after another, so its earlier writes say nothing.
bool Sharing::has_only_read(const User& user, UserId since) {
  return user.newest_at_last_change < (user.client.is_device ? since : UserId{1});
}

std::vector<Sharing::UserId> Sharing::users_in_the_way_of(UserId user,
                                                          const Request& change) const {
  std::vector<UserId> found;
  for (const auto& [id, used] : users_.at(user).used_by) {
    if (used.overlaps(change.offset, change.length)) found.push_back(id);
  }
  for (const auto& [ticket, use] : unanswered_) {
    const Request& theirs = use.request;
    if (theirs.offset < change.offset + change.length &&
        change.offset < theirs.offset + theirs.length && std::ranges::count(use.binds, user) > 0) {
      found.push_back(use.user);
    }
  }
  return found;
}

void Sharing::displace(UserId user, std::string_view reason) {
  users_.at(user).displaced_as = reason;
  for (const auto& [id, other] : users_) forget_uses(user, id);
}

void Sharing::forget_uses(UserId user, UserId bound) {
  users_.at(bound).used_by.erase(user);
  for (auto& [ticket, use] : unanswered_) {
    if (use.user == user) std::erase(use.binds, bound);
  }
}

}  // namespace tidemark::nbd
