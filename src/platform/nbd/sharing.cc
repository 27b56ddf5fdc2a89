#include "nbd/sharing.h"

#include <algorithm>

namespace tidemark::nbd {

Sharing::UserId Sharing::join(bool hides_hang_up) {
  return users_.emplace(UserId{++last_user_}, User{hides_hang_up}).first->first;
}

void Sharing::leave(UserId user, bool said_goodbye) {
  const auto gone = users_.extract(user);
  if (gone.empty()) return;
  const bool is_forgiven = said_goodbye && gone.mapped().only_reads;
  for (auto& [id, other] : users_) {
    const auto used = other.used_by.extract(user);
    if (!used.empty() && !is_forgiven) other.used_by_those_gone.add(used.mapped());
  }
}

bool Sharing::may_change(UserId user, const Request& request) const {
  const User& own = users_.at(user);
  if (!own.hides_hang_up) return true;
  const auto has_used = [&](const auto& entry) {
    return entry.second.overlaps(request.offset, request.length);
  };
  const auto is_using = [&](const auto& entry) {
    const Request& theirs = entry.second.request;
    return entry.second.overtakes(user, own) && theirs.offset < request.offset + request.length &&
           request.offset < theirs.offset + theirs.length;
  };
  return !own.used_by_those_gone.overlaps(request.offset, request.length) &&
         std::ranges::none_of(own.used_by, has_used) && std::ranges::none_of(unanswered_, is_using);
}

Sharing::Ticket Sharing::begin(UserId user, const Request& request) {
  if (request.command == Command::kFlush) return Ticket::kNone;
  if (request.changes_data()) users_.at(user).only_reads = false;
  const Use use{user, request, UserId{last_user_}};
  const auto is_overtaken = [&](const auto& other) {
    return use.overtakes(other.first, other.second);
  };
  if (std::ranges::none_of(users_, is_overtaken)) return Ticket::kNone;
  return unanswered_.emplace(Ticket{++last_ticket_}, use).first->first;
}

void Sharing::end(Ticket ticket, bool has_succeeded) {
  const auto ended = unanswered_.extract(ticket);
  if (ended.empty() || !has_succeeded) return;
  const Use& use = ended.mapped();
  for (auto& [id, other] : users_) {
    if (!use.overtakes(id, other)) continue;
    Ranges& used = users_.contains(use.user) ? other.used_by[use.user] : other.used_by_those_gone;
    used.add(use.request.offset, use.request.length);
  }
}

}  // namespace tidemark::nbd
