//! Plans, judged through the public interface: that they are right, and what they cost.

mod budgets;
mod halls;
mod racks;
mod routes;
