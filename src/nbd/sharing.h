// Which of a volume's connections may still change which bytes. No I/O.
//
// A connection can outlive its client and deliver a change much later, as through a proxy. So it
// never changes what another client has written since it was opened: that may be its successor.
// Only a request that succeeds counts, and only once its connection has written. A reader cannot be
// told from a successor that has yet to write, so it ends nobody. If what it has read is changed
// over TCP, it stays a reader.
#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "nbd/ranges.h"
#include "nbd/request.h"

namespace tidemark::nbd {

class Sharing {
 public:
  // A connection that may write.
  struct User {
    // At the Unix socket, whose connections from one process are one client. None over TCP.
    std::optional<pid_t> process;
    bool is_direct = false;  // No proxy can hide its client's end.

    std::uint64_t number = 0;  // In the order of joining.
    bool has_written = false;
    Ranges taken;  // By other clients.
    // At the Unix socket, before it has written: by each older user, which may yet hand over.
    std::map<std::uint64_t, Ranges> held_by;
    Ranges seen;  // Over TCP: what readers have read. The session empties it.

    Ranges read;                    // Before it had written,
    std::uint64_t read_beside = 0;  // and the newest user at that time.
    bool has_read_too_early = false;
  };
  enum class Ticket : std::uint64_t { kNone };

  std::shared_ptr<User> join(std::optional<pid_t> process, bool is_direct);
  void hand_over(const User& user);               // It has said goodbye.
  void leave(const std::shared_ptr<User>& user);  // Its requests may end later.

  // An error ends the connection.
  Status check_change(const User& user, const Request& request) const;
  // Call these when a request is passed on, and when it is answered.
  Ticket begin(const std::shared_ptr<User>& user, const Request& request);
  void end(User& user, const Request& request, Ticket ticket, bool has_succeeded);

 private:
  struct Unanswered {
    std::shared_ptr<User> user;
    Request request;
    std::uint64_t beside = 0;  // The newest user when it was passed on.

    bool takes_from(const User& other) const;
  };

  void note_early_read(User& reader, const Request& request);

  std::vector<std::shared_ptr<User>> users_;
  std::uint64_t last_number_ = 0;
  std::map<Ticket, Unanswered> unanswered_;  // That concern others. The budget bounds them.
  std::uint64_t last_ticket_ = 0;
};

}  // namespace tidemark::nbd
