//! The plans through which a site is retired.

use tidemark_base::{Remains, Retirement, RetirementStep};
use tidemark_plan::{Cluster, plan};

fn with_first_site_at(host: &str) -> Cluster {
    let sites = format!("sites = {{ A = [\"{host}:5000\"], B = [\"b:5000\"] }}");
    Cluster::parse(&format!("{sites}\nlinks = {{ A = {{ B = 20 }} }}")).unwrap()
}

#[test]
fn a_retirement_does_not_bring_back_the_address_of_a_machine_that_has_been_replaced() {
    let (in_force, folder) = (plan(&with_first_site_at("old")).plan, with_first_site_at("new"));
    let retirement = Retirement::of("B", "A", plan(&folder.retiring("B", "A")).plan);
    let [handed_over, sealed] = [RetirementStep::HandOver, RetirementStep::Seal]
        .map(|step| retirement.plan_after(step, &in_force, &Remains::default(), 1));
    assert_eq!(handed_over.addresses, plan(&folder).plan.addresses);
    assert_eq!(sealed.addresses, retirement.last.addresses);
}
