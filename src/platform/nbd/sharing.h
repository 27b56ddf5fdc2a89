// Which of a volume's connections may still change which bytes. No I/O.
//
// Over TCP a dropped connection may look alive, so it never changes what another that may write has
// used since it was opened: that one may be its client's successor. A request that has failed does
// not count, nor does a connection that has only read, and has left with a goodbye.
#pragma once

#include <map>

#include "nbd/ranges.h"
#include "nbd/request.h"

namespace tidemark::nbd {

class Sharing {
 public:
  enum class UserId : std::uint64_t {};  // Of a connection that may write, in the order of joining.
  enum class Ticket : std::uint64_t { kNone };

  UserId join(bool hides_hang_up);
  void leave(UserId user, bool said_goodbye);  // Its requests may end later.

  bool may_change(UserId user, const Request& request) const;
  // Call these when a request is passed on, and when it is answered.
  Ticket begin(UserId user, const Request& request);
  void end(Ticket ticket, bool has_succeeded);

 private:
  struct User {
    bool hides_hang_up = false;
    bool only_reads = true;
    std::map<UserId, Ranges> used_by;  // Others that are connected,
    Ranges used_by_those_gone;         // and all the rest.
  };
  struct Use {
    UserId user{};
    Request request;
    UserId newest{};  // When it was passed on.

    bool overtakes(UserId id, const User& other) const {
      return other.hides_hang_up && id != user && id <= newest;
    }
  };

  std::map<UserId, User> users_;
  std::uint64_t last_user_ = 0;
  std::map<Ticket, Use> unanswered_;  // That concern others. The budget bounds them.
  std::uint64_t last_ticket_ = 0;
};

}  // namespace tidemark::nbd
