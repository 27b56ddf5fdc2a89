#include "nbd/sharing.h"

#include <algorithm>
#include <utility>

namespace tidemark::nbd {
namespace {

bool overlap(const Request& a, const Request& b) {
  return a.offset < b.offset + b.length && b.offset < a.offset + a.length;
}

bool is_on_tcp_beside(const Sharing::User& other, const Sharing::User& user) {
  return !other.process && &other != &user;
}

}  // namespace

// Writers at the Unix socket may read each other's bytes.
bool Sharing::Unanswered::takes_from(const User& other) const {
  if (other.number > beside || other.is_direct) return false;
  return is_on_tcp_beside(other, *user) ||
         (request.changes_data() && other.process != user->process);
}

std::shared_ptr<Sharing::User> Sharing::join(std::optional<pid_t> process, bool is_direct) {
  return users_.emplace_back(std::make_shared<User>(process, is_direct, ++last_number_));
}

void Sharing::hand_over(const User& user) {
  for (const auto& other : users_) other->held_by.erase(user.number);
}

void Sharing::leave(const std::shared_ptr<User>& user) { std::erase(users_, user); }

Status Sharing::check_change(const User& user, const Request& request) const {
  if (user.has_read_too_early) {
    return fail("its first write is dropped, as another client has changed what it had read");
  }
  const auto is_taking = [&](const auto& entry) {
    return entry.second.takes_from(user) && overlap(entry.second.request, request);
  };
  const auto is_holding = [&](const auto& entry) {
    return entry.second.overlaps(request.offset, request.length);
  };
  if (user.taken.overlaps(request.offset, request.length) ||
      std::ranges::any_of(user.held_by, is_holding) ||
      std::ranges::any_of(unanswered_, is_taking)) {
    return fail("its write is dropped, as another writer has used those bytes since it connected");
  }
  return {};
}

void Sharing::note_early_read(User& reader, const Request& request) {
  bool is_shared = false;
  for (const auto& other : users_) {
    if (!is_on_tcp_beside(*other, reader)) continue;
    other->seen.add(request.offset, request.length);
    is_shared = true;
  }
  if (!is_shared || reader.is_direct) return;
  reader.read.add(request.offset, request.length);
  reader.read_beside = last_number_;
}

Sharing::Ticket Sharing::begin(const std::shared_ptr<User>& user, const Request& request) {
  if (request.command == Command::kFlush) return Ticket::kNone;
  if (!request.changes_data() && !user->has_written) {
    note_early_read(*user, request);
    return Ticket::kNone;
  }
  Unanswered use{user, request, last_number_};
  const auto is_concerned = [&](const auto& other) {
    return use.takes_from(*other) || !other->read.empty();
  };
  if (std::ranges::none_of(users_, is_concerned)) return Ticket::kNone;
  return unanswered_.emplace(Ticket{++last_ticket_}, std::move(use)).first->first;
}

void Sharing::end(User& user, const Request& request, Ticket ticket, bool has_succeeded) {
  const auto use = unanswered_.extract(ticket);
  if (!has_succeeded) return;
  const bool is_change = request.changes_data();
  user.has_written |= is_change;
  if (use.empty()) return;
  const Ranges read = std::exchange(user.read, {});
  for (const auto& other : users_) {
    if (use.mapped().takes_from(*other)) {
      const bool is_next = other->process && !other->has_written && other->number > user.number;
      (is_next ? other->held_by[user.number] : other->taken).add(request.offset, request.length);
    }
    if (is_on_tcp_beside(*other, user) && other->number <= user.read_beside) other->taken.add(read);
    other->has_read_too_early |= is_change && is_on_tcp_beside(user, *other) &&
                                 user.number <= other->read_beside &&
                                 other->read.overlaps(request.offset, request.length);
  }
}

}  // namespace tidemark::nbd
