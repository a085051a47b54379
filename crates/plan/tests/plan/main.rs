//! Plans, judged through the public interface: that they are right, and what they cost.

mod budgets;
mod cost;
mod routes;
mod step;
