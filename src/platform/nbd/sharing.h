// Which of a volume's connections may still change which bytes. No I/O.
//
// A connection that its client has given up may look alive, and deliver a write much later. The
// node cannot tell it from a live one, nor its client's successor from a tool. So:
//
//   a connection would change what another has used since it was opened | then
//   ---------------------------------------------------------------------|-----------------------
//   over TCP, and the other has written, or has left without a goodbye   | it is closed
//   over TCP, and the other is connected and has only read               | the other is displaced
//   at the Unix socket, and a newer program wrote it and is connected    | it is closed
//
// A displaced connection gets an error for every change, so it builds on nothing that has changed
// under it. To close it would not do: qemu would connect again, and resend. An exclusive connection
// leaves no such doubt, and displaces all others. A mapped device is never displaced.
#pragma once

#include <map>

#include "nbd/ranges.h"
#include "nbd/request.h"

namespace tidemark::nbd {

class Sharing {
 public:
  enum class UserId : std::uint64_t {};  // Of a connection that may write, in the order of joining.
  enum class Ticket : std::uint64_t { kNone };
  struct Client {
    std::string export_name;
    std::optional<std::string> program;  // At the Unix socket. None over TCP.
    bool is_exclusive = false;
    bool is_device = false;
  };
  enum class Obstacle { kNone, kReader, kSuccessor };

  UserId join(Client client);
  void leave(UserId user, bool said_goodbye);  // Its requests may end later.

  // Call for each valid request. An error is its reply.
  Status let_in(UserId user, const Request& request);
  Obstacle obstacle_to(UserId user, const Request& change) const;
  void displace_readers(UserId user, const Request& change);
  // Call these when a request is passed on, and when it is answered.
  Ticket begin(UserId user, const Request& request);
  void end(Ticket ticket, bool has_succeeded);

 private:
  struct User {
    Client client;
    bool has_asked = false;
    UserId newest_at_last_change{};    // Zero if it has only read.
    std::string_view displaced_as;     // The reason, if it is.
    std::map<UserId, Ranges> used_by;  // Others that are connected,
    Ranges used_by_those_gone;         // and all the rest.
  };
  struct Use {
    UserId user{};
    Request request;
    std::vector<UserId> binds;  // Those that must not undo it.
  };

  static bool has_only_read(const User& user, UserId since);
  std::vector<UserId> users_in_the_way_of(UserId user, const Request& change) const;
  void displace(UserId user, std::string_view reason);
  void forget_uses(UserId user, UserId bound);

  std::map<UserId, User> users_;
  std::uint64_t last_user_ = 0;
  std::map<Ticket, Use> unanswered_;  // That concern others. The budget bounds them.
  std::uint64_t last_ticket_ = 0;
};

}  // namespace tidemark::nbd
