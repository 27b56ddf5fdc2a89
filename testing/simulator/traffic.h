// Random requests to every part that takes them, in either site.
#pragma once

#include <deque>

#include "simulator/client.h"

namespace tidemark::simulator {

struct Load {
  // A chain is small requests, each sent to any part just after the last one was answered.
  Nanos chain_gap = 100ms;  // On average, between the starts of two chains.
  int longest_chain = 30;
  // Large writes that wait for nothing. They fill journals.
  std::uint64_t bulk_bytes_per_second = 512 * kKiB;
  double fua_chance = 0.3;
  double unaligned_chance = 0.3;
  double echo_chance = 0;  // Of each run of a write repeating an earlier one.
};

Load draw_load(fake::Random& random);

class Traffic {
 public:
  Traffic(Hosts& hosts, Oracle& oracle);  // Clients connect, but send nothing until start().

  void add_clients();          // For the parts that the config has gained.
  void start(Load load = {});  // Replaces the last load.
  void stop() { lifetime_.renew(); }
  // Sends about that many bytes to one part at once.
  void burst(Client& client, std::uint64_t bytes);

  Client& client(const std::string& site, const std::string& part) {
    return *clients_.at({site, part});
  }
  Client* any_ready_client();  // Null if there is none.
  bool is_idle() const;
  std::uint64_t answers() const;

 private:
  void start_chain();
  void step(int steps_left);
  void send_bulk();
  Place draw_place(const Client& client, std::uint64_t most_bytes);

  Hosts& hosts_;
  Oracle& oracle_;
  fake::World& world_;
  fake::Random& random_;
  std::map<std::pair<std::string, std::string>, std::unique_ptr<Client>> clients_;
  Load load_;
  Lifetime lifetime_;
};

}  // namespace tidemark::simulator
