// The witness in random runs: its faults, the cuts between the three places, and what the operator
// does about a site that has promoted itself.
#pragma once

#include "simulator/mayhem.h"
#include "simulator/run.h"

namespace tidemark::simulator {

// As kinds that a run is made to use.
inline constexpr std::string_view kWitness = "witness";
inline constexpr std::string_view kAutomaticPromotion = "automatic-promotion";

void fit_third_place(Shape& shape, std::uint64_t seed, const Forced& forced);
// Until every node says that the witness vouches, and that nothing bars an automatic promotion.
Status await_witness(Cluster& cluster);
// The source of a healthy group is lost, nobody acts, and the other site must serve in time.
Status survive_a_lost_site(Cluster& cluster);

class ThirdPlace {
 public:
  explicit ThirdPlace(Mayhem& m);

  // Adds its strikes, after some that take longer than a run's others. Until the faults heal, a
  // step of a promotion is often followed at once by one of all those.
  Status join(std::vector<const Strike*>& strikes, bool is_healthy);
  void settle();  // After the faults: lets an automatic promotion that they have caused end.

 private:
  void watch();
  void check_recovery_point(const wire::Epoch& epoch);
  void on_tenure(const Bytes& value);

  Mayhem& m_;
  std::vector<const Strike*> strikes_;
  double ambush_chance_ = 0;
  std::array<std::uint64_t, 3> step_{};  // The tenure's epoch, refusal and announcement.
  std::uint64_t known_epoch_ = 1;
  Nanos last_answer_before_{};  // That epoch.
  bool has_true_wall_clocks_ = true;
  Lifetime lifetime_;
};

}  // namespace tidemark::simulator
