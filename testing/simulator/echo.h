// Makes some writes repeat runs of earlier ones, as a page repeats its log record, so that the link
// refers to them. Many of those earlier bytes have been overwritten since.
#pragma once

#include "base/units.h"
#include "fake/random.h"

namespace tidemark::simulator {

class Echo {
 public:
  // The ends of `data` stay as they are, so it still differs from every other write.
  void mix_into(Bytes& data, double chance, fake::Random& random);

 private:
  Bytes earlier_;
};

}  // namespace tidemark::simulator
