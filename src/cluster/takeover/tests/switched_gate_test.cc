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

TEST(SwitchedGate, ACutInsideAPartedRequestWaitsAndTakesInTheRest) {
  Lsn position{200};
  SwitchedGate gate([&] { return position; });
  gate.note_part(Lsn{100}, Lsn{200}, false);
  gate.add({.lsn = Lsn{100}});
  EXPECT_EQ(gate.take()->lsn, Lsn{100});
  gate.add({.lsn = Lsn{200}});
  EXPECT_FALSE(gate.take());

  gate.note_part(Lsn{200}, position = Lsn{300}, false);
  EXPECT_EQ(gate.first_undecided(), Lsn{300}) << "the parts must ship, to make room for the rest";
  gate.withdraw_before(Lsn{300});
  gate.note_part(Lsn{300}, Lsn{400}, true);
  gate.note_part(Lsn{400}, Lsn{500}, false);
  EXPECT_FALSE(gate.take());
  position = Lsn{500};
  EXPECT_EQ(gate.first_undecided(), Lsn{400});
  EXPECT_EQ(gate.take()->lsn, Lsn{400});

  gate.add({.lsn = Lsn{500}});
  EXPECT_FALSE(gate.take());
  gate.end_parts();
  EXPECT_EQ(gate.take()->lsn, Lsn{500});
}

}  // namespace
}  // namespace tidemark::takeover
