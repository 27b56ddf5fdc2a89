// Runs blocking code, such as a command on an admin::Desk, amid the world's events.
//
// The code has a thread for the sake of its stack alone. It and the world take turns, so a seed
// still fixes the run. Destroying the errand unwinds the code.
#pragma once

#include <condition_variable>
#include <thread>

#include "admin/desk.h"
#include "fake/world.h"

namespace tidemark::simulator {

class Errand {
 public:
  Errand(fake::World& world, std::function<void(Errand&)> code);
  Errand(const Errand&) = delete;
  ~Errand();

  bool is_done() const { return is_done_; }

  // --- For the code.
  void await(const std::function<void(std::function<void()>)>& begin);  // As admin::Desk::Await.
  void sleep(Nanos time);
  // Unwinds `command` if it takes longer than that, as a kill would end it.
  Status interrupt_after(Nanos time, const std::function<Status()>& command);

 private:
  struct Interrupted {};
  struct Ended {};

  void resume();
  void wait_for_turn(bool of_code);
  void give_turn(bool to_code);

  fake::World& world_;
  std::mutex mutex_;
  std::condition_variable turn_changed_;
  bool is_codes_turn_ = false;
  bool is_interrupted_ = false;
  bool is_ending_ = false;
  bool is_done_ = false;
  Lifetime waiting_;
  std::thread thread_;
};

}  // namespace tidemark::simulator
