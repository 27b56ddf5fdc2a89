#include "takeover/switched_gate.h"

#include <gtest/gtest.h>

namespace tidemark::takeover {
namespace {

// mark-tears-no-write
TEST(SwitchedGate, StopsBeforeAWriteThatIsPartlyAnswerableAndNowhereElse) {
  Lsn position{100};
  SwitchedGate gate([&] { return position; });
  gate.keep_whole(Lsn{200}, Lsn{500});
  gate.keep_whole(Lsn{600}, Lsn{900});
  for (const auto& [answerable, mark] : {std::pair{150, 150},
                                         {200, 200},
                                         {350, 200},
                                         {500, 500},
                                         {550, 550},
                                         {899, 600},
                                         {900, 900},
                                         {950, 950}}) {
    position = Lsn(answerable);
    EXPECT_EQ(gate.answerable(), Lsn(mark));
    EXPECT_EQ(gate.first_undecided(), Lsn(mark)) << "nothing may ship past a later cut's mark";
  }
}

}  // namespace
}  // namespace tidemark::takeover
