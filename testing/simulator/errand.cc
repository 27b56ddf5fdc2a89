#include "simulator/errand.h"

namespace tidemark::simulator {

Errand::Errand(fake::World& world, std::function<void(Errand&)> code) : world_(world) {
  thread_ = std::thread([this, code = std::move(code)] {
    wait_for_turn(true);
    try {
      if (!is_ending_) code(*this);
      is_done_ = true;
    } catch (const Ended&) {
      is_done_ = true;
    }
    give_turn(false);
  });
  world.after(0ns, waiting_.guard([this] { resume(); }));
}

Errand::~Errand() {
  is_ending_ = true;
  if (!is_done_) resume();
  thread_.join();
}

void Errand::wait_for_turn(bool of_code) {
  std::unique_lock lock(mutex_);
  turn_changed_.wait(lock, [&] { return is_codes_turn_ == of_code; });
}

void Errand::give_turn(bool to_code) {
  const std::lock_guard lock(mutex_);
  is_codes_turn_ = to_code;
  turn_changed_.notify_one();
}

void Errand::resume() {
  waiting_.renew();
  give_turn(true);
  wait_for_turn(false);
}

void Errand::await(const std::function<void(std::function<void()>)>& begin) {
  // In an event of its own, since the code may destroy whatever has called back.
  begin(waiting_.guard([this] { world_.after(0ns, waiting_.guard([this] { resume(); })); }));
  give_turn(false);
  wait_for_turn(true);
  if (is_ending_) throw Ended{};
  if (std::exchange(is_interrupted_, false)) throw Interrupted{};
}

void Errand::sleep(Nanos time) {
  await([&](std::function<void()> done) { world_.after(time, std::move(done)); });
}

Status Errand::interrupt_after(Nanos time, const std::function<Status()>& command) {
  Lifetime running;
  world_.after(time, running.guard([this] {
    is_interrupted_ = true;
    resume();
  }));
  try {
    return command();
  } catch (const Interrupted&) {
    return fail("it was interrupted");
  }
}

}  // namespace tidemark::simulator
