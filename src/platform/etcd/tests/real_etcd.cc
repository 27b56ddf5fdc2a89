#include "etcd/tests/real_etcd.h"

#include <arpa/inet.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <utility>

#include "base/check.h"
#include "config/address.h"
#include "pki/issue.h"

namespace tidemark::etcd {
namespace {

std::vector<std::uint16_t> free_ports(const std::string& host, std::size_t count) {
  std::vector<int> sockets;
  std::vector<std::uint16_t> ports;
  while (ports.size() < count) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {inet_addr(host.c_str())}};
    socklen_t size = sizeof address;
    sockets.push_back(socket(AF_INET, SOCK_STREAM, 0));
    CHECK(bind(sockets.back(), reinterpret_cast<sockaddr*>(&address), size) == 0);
    CHECK(getsockname(sockets.back(), reinterpret_cast<sockaddr*>(&address), &size) == 0);
    ports.push_back(ntohs(address.sin_port));
  }
  for (const int socket : sockets) close(socket);
  return ports;
}

pid_t spawn(std::vector<std::string> words) {
  std::vector<char*> argv(words.size() + 1);
  for (std::size_t index = 0; index < words.size(); ++index) argv[index] = words[index].data();
  const pid_t child = fork();
  CHECK(child >= 0);
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execvp(argv[0], argv.data());
    perror("cannot run etcd (package etcd-server)");
    _exit(1);
  }
  return child;
}

}  // namespace

RealEtcd::RealEtcd(std::size_t members) : processes_(members) {
  const int id = getpid();
  const auto host = fmt::format("127.{}.{}.{}", 128 + (id >> 16), (id >> 8) & 255, id & 255);
  config_.group = "mail";
  config_.tls_dir = "/dev/shm/tidemark-etcd-XXXXXX";
  CHECK(mkdtemp(config_.tls_dir.data()) != nullptr);
  CHECK(pki::make_authority(config_.tls_dir, "mail"));
  CHECK(pki::issue(config_.tls_dir, {"mail", "etcd", pki::Role::kEtcd, {host}}));
  CHECK(pki::issue(config_.tls_dir, {"mail", "a1"}));
  const auto ports = free_ports(host, 2 * members);
  for (std::size_t member = 0; member < members; ++member) {
    config_.sites["a"].etcd.push_back({host, ports[member]});
    peer_urls_.push_back(fmt::format("http://{}:{}", host, ports[members + member]));
  }
  for (std::size_t member = 0; member < members; ++member) start(member);
}

RealEtcd::~RealEtcd() {
  for (std::size_t member = 0; member < processes_.size(); ++member) kill(member);
  std::filesystem::remove_all(config_.tls_dir);
}

void RealEtcd::start(std::size_t member) {
  std::string cluster;
  for (std::size_t index = 0; index < peer_urls_.size(); ++index) {
    cluster += fmt::format("{}m{}={}", index == 0 ? "" : ",", index, peer_urls_[index]);
  }
  const std::string& dir = config_.tls_dir;
  const std::string url = "https://" + config::format_address(config_.sites["a"].etcd[member]);
  processes_[member] = spawn({
      "etcd",
      fmt::format("--name=m{}", member),
      fmt::format("--data-dir={}/m{}", dir, member),
      "--logger=zap",
      fmt::format("--log-outputs={}/m{}.log", dir, member),
      "--listen-client-urls=" + url,
      "--advertise-client-urls=" + url,
      "--listen-peer-urls=" + peer_urls_[member],
      "--initial-advertise-peer-urls=" + peer_urls_[member],
      "--initial-cluster=" + cluster,
      "--heartbeat-interval=20",
      "--election-timeout=200",
      "--client-cert-auth",
      "--trusted-ca-file=" + dir + "/ca.crt",
      "--cert-file=" + dir + "/etcd.crt",
      "--key-file=" + dir + "/etcd.key",
  });
}

void RealEtcd::kill(std::size_t member) {
  const pid_t process = std::exchange(processes_[member], 0);
  if (process == 0) return;
  ::kill(process, SIGKILL);
  waitpid(process, nullptr, 0);
}

void RealEtcd::pause(std::size_t member) {
  CHECK(processes_[member] != 0 && ::kill(processes_[member], SIGSTOP) == 0);
  waitpid(processes_[member], nullptr, WUNTRACED);
}

void RealEtcd::resume(std::size_t member) {
  CHECK(processes_[member] != 0 && ::kill(processes_[member], SIGCONT) == 0);
}

}  // namespace tidemark::etcd
