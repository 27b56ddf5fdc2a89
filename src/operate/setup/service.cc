#include "setup/service.h"

#include <grp.h>
#include <pwd.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/datagram_protocol.hpp>
#include <filesystem>

#include "os/descriptor.h"

namespace tidemark::setup {
namespace {

constexpr const char* kServiceUser = "tidemark";

}  // namespace

Status become_service_user(const std::string& config_path) {
  std::error_code ignored;
  if (geteuid() != 0 || !std::filesystem::equivalent(config_path, kServiceConfig, ignored))
    return {};
  const passwd* user = getpwnam(kServiceUser);
  if (user == nullptr) return {};
  if (initgroups(kServiceUser, user->pw_gid) != 0 || setgid(user->pw_gid) != 0 ||
      setuid(user->pw_uid) != 0) {
    return os::cannot("become the user", kServiceUser);
  }
  if (access(kServiceConfig, R_OK) == 0) return {};
  return fail("the user {0} cannot read {1}: run `chown -R {0}: /etc/tidemark`", kServiceUser,
              kServiceConfig);
}

void join_the_block_path() {
  if (std::getenv("NOTIFY_SOCKET") != nullptr) prctl(PR_SET_IO_FLUSHER, 1L, 0L, 0L, 0L);
}

// The protocol is in sd_notify(3).
void announce_ready() {
  const char* setting = std::getenv("NOTIFY_SOCKET");
  if (setting == nullptr) return;
  std::string path = setting;
  if (path.starts_with('@')) path.front() = '\0';
  using Datagram = boost::asio::local::datagram_protocol;
  boost::asio::io_context context;
  boost::system::error_code ignored;
  Datagram::socket(context, Datagram())
      .send_to(boost::asio::buffer(std::string_view("READY=1")), Datagram::endpoint(path), 0,
               ignored);
}

}  // namespace tidemark::setup
