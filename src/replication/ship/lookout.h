// While a stream goes to a copy that is not in step, asks the other copy now and then whether it is
// current and further on. The question leaves that copy as it is. Loop thread only.
#pragma once

#include "env/dialer.h"
#include "ship/protocol.h"

namespace tidemark::ship {

class Lookout {
 public:
  // `terms` must outlive it. It stops before it calls `on_better`.
  Lookout(env::Env env, const Terms& terms, Callback<> on_better);

  // The copy in use is known to hold all up to `held`. Call it again as that rises.
  void watch(const std::string& other, std::optional<Lsn> held);
  void stop();
  void on_in_step();  // Stops too.

 private:
  void ask();
  void on_message(const env::Message& message);

  const Terms& terms_;
  Callback<> on_better_;
  std::string other_;
  std::optional<Lsn> held_;
  Nanos first_delay_;
  std::unique_ptr<env::Timer> timer_;
  env::Dialer dialer_;
};

}  // namespace tidemark::ship
