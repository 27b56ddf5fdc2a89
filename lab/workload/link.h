// One volume's NBD connection, driven by the caller's epoll set. For one thread.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/result.h"

struct nbd_handle;

namespace tidemark::workload {

using NbdHandle = std::unique_ptr<nbd_handle, void (*)(nbd_handle*)>;
NbdHandle make_nbd_handle();
std::unexpected<Error> nbd_failure(const std::string& what);  // Adds libnbd's last message.
bool await_command(nbd_handle* handle, std::int64_t cookie);  // False if it failed.

class Link {
 public:
  enum class State { kDown, kConnecting, kUp };

  // Events of `epoll` carry `tag`.
  Link(int epoll, void* tag) : epoll_(epoll), tag_(tag) {}

  State state() const { return state_; }
  const std::string& uri() const { return uri_; }
  const std::string& last_error() const { return last_error_; }
  std::uint64_t size() const { return size_; }  // Known once it has been up.
  nbd_handle* handle() const { return handle_.get(); }

  void connect(const std::string& uri);
  // Runs the callbacks of commands that end. When the link goes down, all of them end.
  void on_events(std::uint32_t events);
  // Without an event, ask this first: libnbd sends nothing after a read that found nothing.
  bool has_input() const;
  void refresh();  // Call after issuing a command on handle().
  void sever();    // The link goes down at its next event.

 private:
  void note_error();

  int epoll_;
  void* tag_;
  NbdHandle handle_{nullptr, nullptr};
  State state_ = State::kDown;
  std::uint32_t interest_ = 0;
  std::uint64_t size_ = 0;
  std::string uri_;
  std::string last_error_;
};

}  // namespace tidemark::workload
