// The real clock, loop, disk and network of one process.
#pragma once

#include <memory>
#include <string>

#include "config/config.h"
#include "env/env.h"
#include "env/poller.h"

namespace tidemark::os {

class Gate;
class Introducer;

// Destroy everything that was made from it first.
class Runtime {
 public:
  // `identity` names the certificate in the config's tls_dir. If it is a node's name, the runtime
  // has that node's clock offset and listens on its address. `config` and `introducer` must outlive
  // it.
  static Result<std::unique_ptr<Runtime>> create(const config::Config& config,
                                                 const std::string& identity,
                                                 Introducer* introducer = nullptr);
  virtual ~Runtime() = default;

  virtual env::Clock& clock() = 0;
  virtual env::Poller& loop() = 0;
  virtual env::Disk& disk() = 0;
  virtual env::Network& network() = 0;
  virtual Gate& gate() = 0;  // Of that network.
  // What callers are told while a service is not offered. Empty: only that.
  virtual void set_excuse(std::string excuse) = 0;

  virtual void on_signal(int number, Callback<> handler) = 0;
  // Runs the loop on this thread until stop(). May be called again afterwards.
  virtual void run() = 0;
  virtual void stop() = 0;
};

}  // namespace tidemark::os
