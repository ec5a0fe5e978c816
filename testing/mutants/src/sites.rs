//! Finding the places in a file that can be broken, and rewriting it so that each break has a switch.
//!
//! The breaks are the mistakes that protocols are lost to: a check that is missing or always fires, a step that is left
//! out, a bound that is off by one, a maximum that is not taken.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use syn::spanned::Spanned;
use syn::visit::{self, Visit};
use syn::{BinOp, Block, Expr, ReturnType, Stmt, UnOp};

const SWITCH: &str = "holdfast_wire::switch";
/// The methods whose closure is a condition.
const PREDICATES: [&str; 10] = [
    "all",
    "any",
    "filter",
    "find",
    "is_none_or",
    "is_some_and",
    "position",
    "retain",
    "take_if",
    "take_while",
];
const MAX_QUOTED_CHARS: usize = 72;

#[derive(Clone, Debug)]
pub struct Mutant {
    pub number: u32,
    pub line: usize,
    /// The file and the function.
    pub place: String,
    /// The place and the change. It has no line in it, so it outlasts edits elsewhere.
    pub name: String,
}

/// An expression, and the text that puts its mutants under a switch.
pub struct Site {
    pub mutants: Vec<Mutant>,
    range: Range<usize>,
    before: String,
    /// What replaces the operator.
    between: Option<(Range<usize>, &'static str)>,
    after: &'static str,
}

/// The mutants are numbered from `next_number` on. Tests, macros' arguments and planted bugs are left alone.
pub fn find(file: &str, source: &str, next_number: &mut u32) -> syn::Result<Vec<Site>> {
    let mut finder = Finder {
        file,
        source,
        next_number,
        function: None,
        returns_nothing: false,
        conditions: BTreeSet::new(),
        names: BTreeMap::new(),
        sites: Vec::new(),
    };
    finder.visit_file(&syn::parse_file(source)?);
    Ok(finder.sites)
}

/// Returns the new text, and where each site lies in it.
pub fn weave(source: &str, sites: &[Site]) -> (String, Vec<Range<usize>>) {
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    enum Part {
        After,
        Between,
        Before,
    }
    // Where sites begin together the outer comes first, and where they end together the inner.
    let mut edits = Vec::new();
    for (index, site) in sites.iter().enumerate() {
        let Range { start, end } = site.range;
        let depth = (-(site.range.len() as isize), index as isize);
        edits.push((start, Part::Before, depth, index, start, site.before.as_str()));
        edits.push((end, Part::After, (-depth.0, -depth.1), index, end, site.after));
        if let Some((operator, text)) = &site.between {
            edits.push((operator.start, Part::Between, depth, index, operator.end, text));
        }
    }
    edits.sort();
    let mut woven = String::new();
    let mut ranges = vec![0..0; sites.len()];
    let mut copied = 0;
    for (at, part, _, index, resume_at, text) in edits {
        woven.push_str(&source[copied..at]);
        if part == Part::Before {
            ranges[index].start = woven.len();
        }
        woven.push_str(text);
        ranges[index].end = woven.len();
        copied = resume_at;
    }
    woven.push_str(&source[copied..]);
    (woven, ranges)
}

struct Finder<'a> {
    file: &'a str,
    source: &'a str,
    next_number: &'a mut u32,
    /// None outside the functions that run at run time.
    function: Option<String>,
    returns_nothing: bool,
    /// Where the conditions and their parts start and end that have their mutants already.
    conditions: BTreeSet<(usize, usize)>,
    /// How often each name has been given.
    names: BTreeMap<String, usize>,
    sites: Vec<Site>,
}

fn range_of(node: &impl Spanned) -> Range<usize> {
    node.span().byte_range()
}

fn tail_of(block: &Block) -> Option<&Expr> {
    if let Some(Stmt::Expr(tail, None)) = block.stmts.last() { Some(tail) } else { None }
}

/// The operands of a chain of `&&` (if `is_and`) or of `||`.
fn operands(expr: &Expr, is_and: bool) -> Vec<&Expr> {
    match expr {
        Expr::Binary(it) if matches!((it.op, is_and), (BinOp::And(_), true) | (BinOp::Or(_), false)) => {
            [operands(&it.left, is_and), operands(&it.right, is_and)].concat()
        }
        _ => vec![expr],
    }
}

fn is_assignment(op: BinOp) -> bool {
    use BinOp::*;
    matches!(op, AddAssign(_) | SubAssign(_) | MulAssign(_) | DivAssign(_) | BitOrAssign(_) | BitAndAssign(_))
}

impl Finder<'_> {
    fn quote(&self, expr: &Expr) -> String {
        let words: Vec<_> = self.source[range_of(expr)].split_whitespace().collect();
        words.join(" ").replace(" .", ".").chars().take(MAX_QUOTED_CHARS).collect()
    }

    fn is_planted(&self, condition: &Expr) -> bool {
        matches!(condition, Expr::Call(call) if self.quote(&call.func) == "planted")
    }

    fn is_fixed(&self, expr: &Expr) -> bool {
        match expr {
            Expr::Let(_) | Expr::Lit(_) => true,
            Expr::Unary(not) => self.is_planted(&not.expr),
            _ => self.is_planted(expr),
        }
    }

    /// `before` is given the number of the first mutant.
    fn add(
        &mut self,
        expr: &Expr,
        changes: &[&str],
        before: impl FnOnce(u32) -> String,
        between: Option<(Range<usize>, &'static str)>,
        after: &'static str,
    ) {
        let Some(function) = &self.function else { return };
        let place = format!("{} {function}", self.file);
        let before = before(*self.next_number);
        let mut mutants = Vec::new();
        for change in changes {
            let mut name = format!("{place}: `{}` {change}", self.quote(expr));
            let count = self.names.entry(name.clone()).or_default();
            *count += 1;
            if *count > 1 {
                name = format!("{name} ({count})");
            }
            let line = expr.span().start().line;
            mutants.push(Mutant { number: *self.next_number, line, place: place.clone(), name });
            *self.next_number += 1;
        }
        self.sites.push(Site { mutants, range: range_of(expr), before, between, after });
    }

    fn add_condition(&mut self, expr: &Expr) {
        let Range { start, end } = range_of(expr);
        if !self.conditions.contains(&(start, end)) {
            self.force(expr, &[true, false]);
        }
    }

    /// Makes a mutant for each of the `values`, in which the condition has that value. In `a && b` it also drops each
    /// check in turn. It makes only one of them false, since the other would be the same mutant again.
    fn force(&mut self, expr: &Expr, values: &[bool]) {
        let Range { start, end } = range_of(expr);
        self.conditions.insert((start, end));
        match expr {
            Expr::Paren(inner) => self.force(&inner.expr, values),
            Expr::Unary(not) if matches!((not.op, &*not.expr), (UnOp::Not(_), Expr::Paren(_))) => {
                self.force(&not.expr, &values.iter().map(|value| !value).collect::<Vec<_>>())
            }
            Expr::Binary(chain) if matches!(chain.op, BinOp::And(_) | BinOp::Or(_)) => {
                let neutral = matches!(chain.op, BinOp::And(_));
                let mut parts = operands(expr, neutral);
                self.conditions.extend(parts.iter().map(|part| (start, range_of(part).end)));
                parts.retain(|part| !self.is_fixed(part));
                for (nth, part) in parts.iter().enumerate() {
                    let decides = nth + 1 == parts.len() && values.contains(&!neutral);
                    self.force(part, &[neutral, !neutral][..1 + usize::from(decides)]);
                }
            }
            _ if self.is_fixed(expr) => {}
            _ => {
                if let Expr::Unary(not) = expr {
                    self.conditions.insert((range_of(&not.expr).start, end));
                }
                for value in values {
                    let before = |number| format!("{SWITCH}::force({number}, {value}, ");
                    self.add(expr, &[&format!("is always {value}")], before, None, ")");
                }
            }
        }
    }

    /// Makes a mutant without each step of an expression whose value is not used.
    fn add_steps(&mut self, expr: &Expr) {
        match expr {
            Expr::If(it) if self.is_planted(&it.cond) => {}
            Expr::Block(it) => self.add_last_step(&it.block),
            Expr::If(it) => {
                self.add_last_step(&it.then_branch);
                it.else_branch.iter().for_each(|(_, other)| self.add_steps(other));
            }
            Expr::Match(it) => it.arms.iter().for_each(|arm| self.add_steps(&arm.body)),
            Expr::ForLoop(it) => self.add_last_step(&it.body),
            Expr::While(it) => self.add_last_step(&it.body),
            Expr::Binary(it) if !is_assignment(it.op) => {}
            // It ends a borrow, and the compiler would blame some later statement.
            Expr::Call(it) if matches!(&*it.func, Expr::Path(name) if name.path.is_ident("drop")) => {}
            Expr::Call(_) | Expr::MethodCall(_) | Expr::Assign(_) | Expr::Try(_) | Expr::Binary(_) => {
                self.add(expr, &["is left out"], |n| format!("if !{SWITCH}::is_on({n}) {{ "), None, "; }")
            }
            _ => {}
        }
    }

    fn add_last_step(&mut self, block: &Block) {
        tail_of(block).into_iter().for_each(|tail| self.add_steps(tail));
    }

    fn add_function(&mut self, signature: &syn::Signature, body: &Block) {
        let name = signature.constness.is_none().then(|| signature.ident.to_string());
        let outer = std::mem::replace(&mut self.function, name);
        self.returns_nothing = matches!(signature.output, ReturnType::Default);
        match (&signature.output, tail_of(body)) {
            (ReturnType::Default, Some(tail)) => self.add_steps(tail),
            (ReturnType::Type(_, output), Some(tail)) if &self.source[range_of(output)] == "bool" => {
                self.add_condition(tail)
            }
            _ => {}
        }
        self.visit_block(body);
        self.function = outer;
    }

    fn add_binary(&mut self, expr: &Expr, op: BinOp) {
        let (function, change) = match op {
            BinOp::And(_) | BinOp::Or(_) | BinOp::Eq(_) | BinOp::Ne(_) => return self.add_condition(expr),
            BinOp::Add(_) | BinOp::Sub(_) => {
                let function = if matches!(op, BinOp::Add(_)) { "add" } else { "sub" };
                let before = |number| format!("{SWITCH}::{function}({number}, ");
                return self.add(expr, &["loses its last term"], before, Some((range_of(&op), ",")), ")");
            }
            BinOp::Lt(_) => ("lt", "has <="),
            BinOp::Le(_) => ("le", "has <"),
            BinOp::Gt(_) => ("gt", "has >="),
            BinOp::Ge(_) => ("ge", "has >"),
            _ => return,
        };
        self.add_condition(expr);
        let before = |number| format!("{SWITCH}::{function}({number}, &(");
        self.add(expr, &[change], before, Some((range_of(&op), "), &(")), "))");
    }

    fn add_call(&mut self, expr: &Expr, call: &syn::ExprMethodCall) {
        let method = call.method.to_string();
        match (method.as_str(), call.args.first()) {
            ("min" | "max", Some(argument)) => {
                let between = range_of(&call.receiver).end..range_of(argument).start;
                let before = |number| format!("{SWITCH}::{method}({number}, ");
                self.add(
                    expr,
                    &["is always the first", "is always the second"],
                    before,
                    Some((between, ",")),
                    "",
                );
            }
            ("then" | "then_some", _) => self.add_condition(&call.receiver),
            (method, Some(Expr::Closure(closure))) if PREDICATES.contains(&method) => match &*closure.body {
                Expr::Block(it) => tail_of(&it.block).into_iter().for_each(|tail| self.add_condition(tail)),
                body => self.add_condition(body),
            },
            _ => {}
        }
    }
}

impl Visit<'_> for Finder<'_> {
    fn visit_item_mod(&mut self, module: &syn::ItemMod) {
        if module.ident != "tests" {
            visit::visit_item_mod(self, module);
        }
    }

    fn visit_item_impl(&mut self, block: &syn::ItemImpl) {
        if block.attrs.iter().all(|attribute| &self.source[range_of(attribute)] != "#[cfg(test)]") {
            visit::visit_item_impl(self, block);
        }
    }

    fn visit_item_const(&mut self, _: &syn::ItemConst) {}

    fn visit_item_fn(&mut self, function: &syn::ItemFn) {
        self.add_function(&function.sig, &function.block);
    }

    fn visit_impl_item_fn(&mut self, function: &syn::ImplItemFn) {
        self.add_function(&function.sig, &function.block);
    }

    fn visit_block(&mut self, block: &Block) {
        for (nth, statement) in block.stmts.iter().enumerate() {
            if let Stmt::Expr(expr, semicolon) = statement
                && (semicolon.is_some() || nth + 1 < block.stmts.len())
            {
                self.add_steps(expr);
            }
            self.visit_stmt(statement);
        }
    }

    fn visit_arm(&mut self, arm: &syn::Arm) {
        arm.guard.iter().for_each(|(_, guard)| self.add_condition(guard));
        visit::visit_arm(self, arm);
    }

    fn visit_expr(&mut self, expr: &Expr) {
        match expr {
            Expr::If(it) if self.is_planted(&it.cond) => {
                return it.else_branch.iter().for_each(|(_, sound)| self.visit_expr(sound));
            }
            Expr::If(it) => self.add_condition(&it.cond),
            Expr::While(it) => self.add_condition(&it.cond),
            Expr::Macro(it) if it.mac.path.is_ident("matches") => self.add_condition(expr),
            Expr::Binary(it) => self.add_binary(expr, it.op),
            Expr::MethodCall(call) => self.add_call(expr, call),
            Expr::Return(it) if self.returns_nothing => it.expr.iter().for_each(|step| self.add_steps(step)),
            _ => {}
        }
        visit::visit_expr(self, expr);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_check_step_and_bound_gets_a_switch() {
        let source = "fn f() { if a && b < c.max(d) && !planted(X) { g(); } }";
        let sites = find("f.rs", source, &mut 0).unwrap();
        let names: Vec<_> = sites.iter().flat_map(|site| &site.mutants).map(|it| it.name.as_str()).collect();
        let expected = [
            "f.rs f: `a` is always true",
            "f.rs f: `b < c.max(d)` is always true",
            "f.rs f: `b < c.max(d)` is always false",
            "f.rs f: `b < c.max(d)` has <=",
            "f.rs f: `c.max(d)` is always the first",
            "f.rs f: `c.max(d)` is always the second",
            "f.rs f: `g()` is left out",
        ];
        assert_eq!(names, expected);
        let (woven, ranges) = weave(source, &sites);
        assert_eq!(&woven[ranges[0].clone()], format!("{SWITCH}::force(0, true, a)"));
        assert_eq!(
            woven.replace(&format!("{SWITCH}::"), ""),
            "fn f() { if force(0, true, a) && force(1, true, force(2, false, lt(3, &(b ), &( max(4, c,d))))) \
             && !planted(X) { if !is_on(6) { g(); }; } }"
        );
    }
}
