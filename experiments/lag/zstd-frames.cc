// Times zstd on the text of many channels in turn, so that its tables are cold. Build it with
// lab/workload/content.cc. Given a file, it takes that for the text.
#include <zstd.h>

#include <cstdio>
#include <ctime>
#include <fstream>
#include <sstream>
#include <string>
#include <vector>

#include "workload/content.h"
using namespace tidemark;
static double now() {
  timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}
int main(int c, char** v) {
  std::string text;
  if (c > 1) {
    std::stringstream s;
    s << std::ifstream(v[1]).rdbuf();
    text = s.str();
  } else
    for (uint64_t i = 1; text.size() < (240 << 20); ++i) {
      std::string b(512, 0);
      workload::fill_write(workload::Content::kMail, 1, workload::WriteId{i}, b);
      if (b.find(' ') != b.npos) text += b;
    }
  const size_t B = 23000;
  const int N = c > 1 ? 8 : 60;
  struct V {
    const char* n;
    int level, wlog, hlog;
    bool end;
  };
  for (int r = 0; r < 2; ++r)
    for (V x : {V{"now", 1, 21, 0, 0}, V{"w17", 1, 17, 0, 0}, V{"w17h12", 1, 17, 12, 0},
                V{"w19", 1, 19, 0, 0}, V{"frame", 1, 21, 0, 1}, V{"-1", -1, 21, 0, 0},
                V{"-5", -5, 21, 0, 0}}) {
      std::vector<ZSTD_CCtx*> cs;
      std::vector<ZSTD_DCtx*> ds;
      for (int i = 0; i < N; ++i) {
        auto* z = ZSTD_createCCtx();
        ZSTD_CCtx_setParameter(z, ZSTD_c_windowLog, x.wlog);
        ZSTD_CCtx_setParameter(z, ZSTD_c_compressionLevel, x.level);
        if (x.hlog) ZSTD_CCtx_setParameter(z, ZSTD_c_hashLog, x.hlog);
        cs.push_back(z);
        ds.push_back(ZSTD_createDCtx());
      }
      std::string o(2 * B, 0), in, back(B, 0);
      double tc = 0, td = 0, out = 0, tot = 0;
      size_t per = text.size() / N;
      for (size_t at = 0; at + B <= per; at += B)
        for (int i = 0; i < N; ++i) {
          in.assign(text, i * per + at, B);
          ZSTD_inBuffer I{in.data(), B, 0};
          ZSTD_outBuffer O{o.data(), o.size(), 0};
          double a = now();
          ZSTD_compressStream2(cs[i], &O, &I, x.end ? ZSTD_e_end : ZSTD_e_flush);
          double b = now();
          ZSTD_inBuffer J{o.data(), O.pos, 0};
          ZSTD_outBuffer P{back.data(), B, 0};
          ZSTD_decompressStream(ds[i], &P, &J);
          double d = now();
          if (at > per * 0.6) {
            tc += b - a;
            td += d - b;
            out += O.pos;
            tot += B;
          }
        }
      printf("%-8s ratio %.3f  c %.2f d %.2f ns/B\n", x.n, out / tot, tc * 1e3 / tot,
             td * 1e3 / tot);
      for (auto z : cs) ZSTD_freeCCtx(z);
      for (auto z : ds) ZSTD_freeDCtx(z);
    }
}
