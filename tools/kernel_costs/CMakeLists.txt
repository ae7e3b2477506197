lc_component(kernel_costs SOURCES cost_model.cpp kernel_timer.cpp LINKS lc_sum lc_workload)
