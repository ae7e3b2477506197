/* The guide's step with local completion, as a reader might copy it: with a roll_back that returns.
 * Each of its two waits fails in turn. */
#include <latecomer/latecomer.h>
#include <stdio.h>

#define CHECK(call) (void)0
#define compute(...) 0
#define integrate(...) puts("used a failed sum")
#define roll_back(...) puts("rolled back")
#define lc_wait_all(...) agreed
#define lc_wait_local(...) LC_ERR_FAILED

static double state, confirmed_state;

static int step(lc_status agreed) {
#include "step.inc"
  return 0;
}

int main(void) {
  step(LC_ERR_FAILED);
  step(LC_OK);
}
