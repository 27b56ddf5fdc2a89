#include "fake/etcd.h"

#include <utility>

#include "base/rules.h"

namespace tidemark::fake {
namespace {

env::Entry entry_of(const Etcd::Snapshot& state, const std::string& key) {
  const auto entry = state.entries.find(key);
  return entry == state.entries.end() ? env::Entry{} : entry->second;
}

std::map<std::string, env::Entry> entries_of(const Etcd::Snapshot& state,
                                             const std::string& prefix) {
  const auto first = state.entries.lower_bound(prefix);
  auto end = first;
  while (end != state.entries.end() && end->first.starts_with(prefix)) ++end;
  return {first, end};
}

}  // namespace

class Etcd::Client final : public env::Etcd {
 public:
  Client(fake::Etcd& etcd, const Process& process)
      : etcd_(etcd), scheduler_(etcd.scheduler_), process_(process) {}

  void get(const std::string& key, Callback<Result<env::Entry>> done) override {
    call([this, key] { return entry_of(etcd_.seen_by_plain_reads(), key); }, std::move(done));
  }

  void get_latest(const std::string& key, Callback<Result<env::Entry>> done) override {
    if (!rule_holds("read-through-etcds-log")) return get(key, std::move(done));
    call([this, key] { return etcd_.get(key); }, std::move(done));
  }

  void get_prefix(const std::string& prefix,
                  Callback<Result<std::map<std::string, env::Entry>>> done) override {
    call([this, prefix] { return entries_of(etcd_.seen_by_plain_reads(), prefix); },
         std::move(done));
  }

  void compare_and_swap(const std::string& key, env::Revision expected, Bytes value,
                        Callback<Result<std::optional<env::Revision>>> done) override {
    call(
        [this, key, expected, value = std::move(value)]() -> std::optional<env::Revision> {
          if (etcd_.get(key).revision != expected) return std::nullopt;
          return etcd_.put(key, value);
        },
        std::move(done));
  }

  // It takes no time and draws no chance, so that a seed's run does not depend on it.
  void read_clock(std::size_t, Callback<Result<Nanos>> done) override {
    if (!is_reachable()) return answer_with_error(scheduler_.now(), std::move(done));
    const Nanos time = std::chrono::floor<std::chrono::seconds>(scheduler_.now());
    scheduler_.at(scheduler_.now(), &process_,
                  [time, done = std::move(done)]() mutable { done(time); });
  }

  std::size_t count_members() const override { return kMembers; }

  void read_run(std::size_t member, Callback<Result<Bytes>> done) override {
    const EtcdFaults& faults = etcd_.faults_;
    if (!is_reachable() || faults.deaf.contains(process_.place()) ||
        faults.dead_members.contains(member)) {
      return answer_with_error(scheduler_.now() + kTimeout, std::move(done));
    }
    scheduler_.at(scheduler_.now() + faults.latency.least, &process_,
                  [run = fmt::format("{} {}", member, etcd_.runs_.at(member)),
                   done = std::move(done)]() mutable { done(run); });
  }

 private:
  static constexpr Nanos kTimeout = 2s;

  bool is_reachable() const {
    return !etcd_.faults_.down && !etcd_.faults_.unreachable_from.contains(process_.place());
  }

  // The request belongs to the world, so that it can take effect after its sender has died.
  template <typename Operation, typename T>
  void call(Operation operation, Callback<Result<T>> done) {
    if (!process_.alive) return;
    ++etcd_.calls_;
    Random& random = scheduler_.random();
    const EtcdFaults& faults = etcd_.faults_;
    const Nanos start = scheduler_.now();
    Nanos arrival = start + random.draw(faults.latency);
    const Nanos answer = arrival + random.draw(faults.latency);

    const bool times_out = answer > start + kTimeout;
    if (times_out || random.chance(faults.error_chance)) {
      answer_with_error(times_out ? start + kTimeout : answer, std::move(done));
      if (random.chance(1.0 / 3)) return;
      if (random.chance(0.5)) arrival += random.draw(faults.late_write);
      scheduler_.at(arrival, nullptr, [this, operation = std::move(operation)] {
        if (is_reachable()) operation();
      });
      return;
    }
    scheduler_.at(
        arrival, nullptr,
        [this, start, answer, operation = std::move(operation), done = std::move(done)]() mutable {
          if (!is_reachable()) {
            const Nanos wait = scheduler_.random().between(1ms, kTimeout);
            return answer_with_error(start + wait, std::move(done));
          }
          if (etcd_.faults_.deaf.contains(process_.place())) {
            operation();
            return answer_with_error(start + kTimeout, std::move(done));
          }
          scheduler_.at(answer, &process_,
                        [result = operation(), done = std::move(done)]() mutable {
                          done(std::move(result));
                        });
        });
  }

  template <typename T>
  void answer_with_error(Nanos time, Callback<Result<T>> done) {
    scheduler_.at(time, &process_,
                  [done = std::move(done)]() mutable { done(fail("etcd did not answer")); });
  }

  fake::Etcd& etcd_;
  Scheduler& scheduler_;
  const Process& process_;
};

std::unique_ptr<env::Etcd> Etcd::client(const Process& process) {
  return std::make_unique<Client>(*this, process);
}

void Etcd::restart_all() {
  for (std::size_t member = 0; member < kMembers; ++member) restart(member);
}

void Etcd::roll_back(const Snapshot& snapshot) {
  restart_all();
  roll_back_unseen(snapshot);
}

env::Entry Etcd::get(const std::string& key) const { return entry_of(state_, key); }

std::map<std::string, env::Entry> Etcd::get_prefix(const std::string& prefix) const {
  return entries_of(state_, prefix);
}

env::Revision Etcd::put(const std::string& key, Bytes value) {
  const env::Revision revision{++state_.revision};
  const env::Entry& entry = state_.entries[key] = {std::move(value), revision};
  for (auto& hook : on_write_) hook(key, entry);
  return revision;
}

}  // namespace tidemark::fake
