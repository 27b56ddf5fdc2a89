#include "simulator/traffic.h"

namespace tidemark::simulator {
namespace {
constexpr std::uint64_t kSectorBytes = 512;
constexpr std::uint64_t kSmallBytes = 2 * kKiB;
constexpr fake::Delay kThinkingTime{0us, 20us};
}  // namespace

Load draw_load(fake::Random& random) {
  return {.chain_gap = random.one_of({30ms, 100ms, 100ms, 400ms, 2000ms}),
          .longest_chain = random.one_of({5, 20, 40}),
          .bulk_bytes_per_second = random.one_of({0, 64, 256, 512, 1024}) * kKiB,
          .fua_chance = random.one_of({0.0, 0.1, 0.3, 0.9}),
          .unaligned_chance = random.one_of({0.0, 0.3, 1.0}),
          .echo_chance = random.one_of({0.0, 0.2, 0.7})};
}

Traffic::Traffic(Hosts& hosts, Oracle& oracle)
    : hosts_(hosts), oracle_(oracle), world_(hosts.world()), random_(world_.random()) {
  add_clients();
}

void Traffic::add_clients() {
  for (const auto& [site, unused] : hosts_.config().sites) {
    for (const auto& [name, part] : hosts_.parts()) {
      auto& client = clients_[{site, name}];
      if (!client) client = std::make_unique<Client>(hosts_, oracle_, site, part);
    }
  }
}

void Traffic::start(Load load) {
  stop();
  load_ = load;
  for (const auto& [key, client] : clients_) client->set_echo_chance(load.echo_chance);
  start_chain();
  if (load.bulk_bytes_per_second > 0) send_bulk();
}

Client* Traffic::any_ready_client() {
  std::vector<Client*> ready;
  for (const auto& [key, client] : clients_) {
    if (client->is_ready()) ready.push_back(client.get());
  }
  return ready.empty() ? nullptr : random_.pick(ready);
}

bool Traffic::is_idle() const {
  return std::ranges::all_of(clients_, [](const auto& entry) { return entry.second->is_idle(); });
}

std::uint64_t Traffic::answers() const {
  std::uint64_t sum = 0;
  for (const auto& [key, client] : clients_) sum += client->answers();
  return sum;
}

Place Traffic::draw_place(const Client& client, std::uint64_t most_bytes) {
  const auto& volumes = client.part().volumes;
  // Large requests go to the last volume, which is the largest.
  Place place{most_bytes > kSmallBytes ? volumes.size() - 1 : random_.below(volumes.size())};
  const std::uint64_t unit = random_.chance(load_.unaligned_chance) ? 1 : kSectorBytes;
  const std::uint64_t units = volumes[place.volume].size / unit;
  const std::uint64_t length = 1 + random_.below(std::min(most_bytes / unit, units));
  place.offset = random_.below(units - length + 1) * unit;
  place.length = length * unit;
  return place;
}

void Traffic::start_chain() {
  step(1 + static_cast<int>(random_.below(load_.longest_chain)));
  world_.after(random_.between(0ns, 2 * load_.chain_gap),
               lifetime_.guard([this] { start_chain(); }));
}

void Traffic::step(int steps_left) {
  Client* client = any_ready_client();
  if (client == nullptr || steps_left == 0) return;
  auto next = lifetime_.guard([this, steps_left] {
    world_.after(random_.draw(kThinkingTime), lifetime_.guard([=, this] { step(steps_left - 1); }));
  });
  const Place place = draw_place(*client, kSmallBytes);
  const bool fua = random_.chance(load_.fua_chance);
  const std::uint64_t kind = random_.below(20);
  if (kind < 11) {
    client->write(place, fua, next);
  } else if (kind < 12) {
    client->zero(place, fua, next);
  } else if (kind < 13) {
    client->flush(next);
  } else if (kind < 14) {
    client->read(draw_place(*client, 32 * kKiB), next);
  } else if (kind < 17) {
    // The chain goes on from a read that races a write, and so depends on what that saw.
    client->write(place, fua);
    client->read(place, next);
  } else {
    client->read(place, next);
    client->write(place, fua);
  }
}

void Traffic::send_bulk() {
  const std::uint64_t most = random_.one_of({8, 16, 32, 64, 128, 128, 640}) * kKiB;
  std::uint64_t bytes = most / 2;
  if (Client* client = any_ready_client()) {
    const Place place = draw_place(*client, most);
    const bool fua = random_.chance(load_.fua_chance);
    random_.chance(0.1) ? client->zero(place, fua) : client->write(place, fua);
    bytes = place.length;
  }
  const Nanos gap = Nanos(1s) * bytes / load_.bulk_bytes_per_second;
  world_.after(random_.between(0ns, 2 * gap), lifetime_.guard([this] { send_bulk(); }));
}

void Traffic::burst(Client& client, std::uint64_t bytes) {
  for (std::uint64_t sent = 0; sent < bytes;) {
    const Place place = draw_place(client, 128 * kKiB);
    client.write(place, false);
    sent += place.length;
  }
}

}  // namespace tidemark::simulator
